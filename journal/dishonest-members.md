# Dissemination among dishonest members

## Problem

No attack produced a wrong answer, but several stopped or slowed the group. With 7 of 22 members attacking at 150
transfers/s, p99 was 15.8 s for `equivocate` and 21.6 s for `fork_bomb`, and `corrupt_repair` and `flood` did not
converge. `dishonest.toml` finalized none of its 27,091 transfers.

All figures are single `sim` runs of 6 to 25 s on seed 1. Other work on gossip and catch-up landed between the rows, so
they show the direction of each change and not its exact gain.

## How attacks attach to an engine

The first plan was an interceptor between engine and transport. It would have had to decrypt, reassemble and resolve
compact events, and to re-sign a whole chain after one edit. `Engine::set_hook` instead exposes typed events, frames and
messages, so most attacks take under 100 lines and run unchanged as processes.

## Forks

A compact event names its parents without hashes, so each event that cites a forker is ambiguous.

| Change | `equivocate`, 13 of 40: p99 | `fork_bomb`, 7 of 22: p99 |
| --- | --- | --- |
| Guess up to 32 combinations, then request the explicit form | No convergence | 7.6 s |
| Voters list the sides that they cited; requests name a substitute | 12.0 s | 8.6 s |
| Seek a forker's events only if another event waits for them | 7.9 s | 3.0 s |
| Suppress duplicate requests and answers; repeat the proof | 8.7 s | 3.1 s |
| Answers with a cited side bypass the recovery budget | 8.0 s | Not run |

The last two rows gained nothing measurable, although traces showed the delays that they address. With 26 of 80 colluding,
every voter submitted every proof while ordering was stalled: events averaged 446 bytes and the period reached 2.1 s.
After postponing a proof that another event carries, together with requests for whole hashes during a stall, that run
converges with a p99 of 18 s.

## Wrong repair data

Wrong guess: that corrupted retransmissions caused the delay. In fact 11 of 80 nodes had missed one of the four senders
before their decoder held its data. An audit needs all covered events, which such a node lacks, so it never found out.
Sharing suspects, and requesting at once after a second failure, took 4 of 80 from no convergence to a p99 of 0.95 s.

Muting a peer after three failed audits was tried and removed: a voter that sends two encodings of one event makes
honest peers fail audits, so it could have made them mute each other. Only a forged event with whole hashes mutes now.

## Floods

Wrong guess: that the flooders' own airtime was the problem. Fair queuing cuts them first. The honest nodes alone offered
up to 134% of the channel:

| Cause | Remedy |
| --- | --- |
| One challenge or query drew a reply from each of 80 members. | About 6 voters refute a challenge; 12 are guaranteed to answer a query. |
| A queue made about 70% of own events overdue, and each was repeated. | At most every sixth is. With 6 equivocators of 80, p99 went from 4.2 to 2.3 s. |
| Coding paused under recovery debt, which caused more requests. | It pauses only after an outage. |
| All nodes sent a request frame at the same moment. | Under congestion, requests wait for the next turn. |

## What remains

- `dishonest.toml` misses its limits in `sim`: no violation and all 9 forkers exposed, but p50 1.3 s, p99 88 s, 119 transfers
  pending and 9 suspensions of present voters. Its first 90 s, before the two joins, gave a p99 of 2.95 s. Both runs
  preceded two additions to `flood`: six catch-up requests per burst, and no forged event until a full valid one is ordered.
- `valid_flood` cannot be muted. At 3 of 80 it did not converge before the last remedies, and was not run again.
- A third of the roster forking at once stalls ordering for 8 to 18 s.
- On a saturated channel a snapshot gets one sender's share, so a join took over 10 s.
- `flood` offers 10% of the channel, which is eight equal shares at 80 members.
