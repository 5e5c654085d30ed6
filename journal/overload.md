# Refusing submissions under overload

## Problem

A node refused submissions only once 2,048 were pending. In a saturated group of 80 a voter orders about 30 per second, so an
accepted submission waited for up to a minute.

## Options

The runs are `sim scenarios/steady.toml` for 15 s at seed 1. The benchmark's clients retry every refusal, so the latency is that of
the transfers accepted at the first attempt. Goodput is counted from 5 s on. Gossip changed between the rows.

| Limit | 80 members, 6,000/s: p50, p99, goodput | 16 equal payers, 8,000/s |
| --- | --- | --- |
| 2,048 pending | 8.6 s, 33.6 s, 2,154/s | 5.7 s, 22.2 s, 2,813/s |
| The entries not yet in an event, to 2 s of turns | 1.8 s, 3.6 s, 2,157/s | 4.1 s, 6.8 s, 3,873/s |
| All entries without a result, to 1.5 s and four periods of turns (chosen) | 1.7 s, 3.6 s, 2,317/s | 2.4 s, 6.7 s, 3,910/s |

The second row let the queue move into unordered events when a surge delayed ordering. At 1,500/s, 80 members refuse nothing.

A limit on the age of the oldest submission was not built: a payer at 1,600/s would have queued thousands before the first is old.
The rate of the own events is known in advance. It includes an eighth of the group's spare capacity, so a burst in a quiet group
is accepted.

## Smaller events on slow channels

Two campaign runs at 250 kbit/s with 180-byte frames did not drain, with periods of 2 to 5 s. Smaller events looked like the cure,
but did not make them converge reliably, and cost goodput. With 12 members, 40% loss and 600/s offered:

| Limit | Goodput, seeds 1 and 2 |
| --- | --- |
| 1 KiB per event and 8 KiB per period (kept) | 388, 370 |
| Three frames per event | 335, 328 |
| One and a half frames per event | 255, 261 |
| The limit per period scaled by the channel's rate | 213, 217 |

Shorter carry requests did not help either (2 of 5 runs converged, against 4), since fragments already have repair symbols.

## The window of the load estimate

A voter estimates the group's payload per period from a moving average of event sizes. Its window was 32 events, less than one period
of 80 voters, so the estimate depended on whose turns came just before the voter's own. At seed 738100 of `headroom`, one payer of 80/s had all
1,922 refusals, and a payer of 195/s had none. The p99 exceeded 2 s on 4 of 10 seeds. A window of two periods took three of those from
4.8, 4.0 and 3.4 s to 1.2, 1.3 and 1.2 s. No other window was tried.
