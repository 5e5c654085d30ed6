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

## The mix of `dishonest.toml`

After the remedies above the scenario still gave p99 38 s with 16 transfers pending. A per-second breakdown of airtime by
sender and section, with each node's gaps, showed separate causes. Pacing and catch-up changed between the rows too.

| Cause | How it showed | Remedy | Result |
| --- | --- | --- | --- |
| A flooder's queue drops its own events. Everyone requested and coded the broken chain, and reported it as a lag, which started the fading mode. | Repair bytes tripled, and the period went from 0.26 to 1.1 s. | Back off from a chain whose gap nobody cites. Fading no longer follows lags. | With the next row, p99 of the first 20 s 2.7 s |
| Flooders drew 12 KB/s of replies, and gossip yielded a third of its share to their messages. | Share 0.44 instead of 0.63 | Refused solicitations count against their sender. | Replies stop after about 5 s. |
| One voter answered all queries: 9 KB/s against a fair share of 5. | Its events waited 2 s, and an election needs it four times. | A cap on replies, and none while an own event is overdue. | `valid_flood`, 13 of 40: no convergence, then p99 12 s with the cap, 10 s with both |
| Withholders cite nobody, so anchors went 16 deep. | 118 KB of anchors; a join took 12 s. | Anchors follow the held events. | 8 KB |
| A joiner ignored accusations, because it had bound no peer. | Replays left 196 gaps. | Trust a peer's claim until an event verifies. | Not measured alone |
| The fetch outlasted the 8 s frame buffer. | Joins took 38 and 56 s; p99 21 s. | 24 s while the frontier stands still. | With the next row, p99 2.5 s |
| False anchor clocks made events wait in a cycle. | No gap, and a growing backlog | Find cycles, and request their events. | 40 voters, 12 corruptions: none followed within 10 s, then all in 2.4 to 5.6 s |

## One withholder of five

The process tests failed under load. In `sim`, 3 of 40 seeds stalled for 15 to 27 s, so load was only the trigger. A new
voter alone held a withheld event and cited it. Requests went to random voters, and never to that one, because a voter
counted as reachable only after one of its events had verified. Meanwhile the withholder ran 64 events ahead, which made the
others postpone their requests in favor of a catch-up. After both fixes the worst of 100 seeds has a p99 of 8 s.

Before the fixes, 2 of 30 process runs did not converge when ten at a time shared one busy core, with under 0.01 cores per
node. One was `rewrite_history`, for which `sim` showed no stall. That experiment was not repeated.

## A third that forks at once

p99 in seconds at 13 of 40, two seeds each, with one change removed at a time:

| Variant | `equivocate` | `double_spend` | `collude` | `corrupt_repair` |
| --- | --- | --- | --- | --- |
| All three changes | 3.8, 3.8 | 5.0, 6.4 | 4.4, 5.0 | 1.1, 1.2 |
| Without waiting a period for cited sides before an explicit request | 4.5, 4.8 | 5.6, 7.5 | 4.2, 5.6 | 1.1, 1.2 |
| Without a coding window that follows the neighbors' lags | 3.5, 3.8 | 5.9, 6.2 | 4.4, 5.0 | 1.6, 1.3 |
| Without unbudgeted requests in a turn's frame | 3.8, 3.4 | 5.0, 4.2 | 4.4, 3.4 | 1.1, 1.1 |

Only the wait was kept. Wrong guess: that coding would repair the backlog at a fraction of the cost of requests. The median
node recovers either way, and the last few, which the quorum needs, are too few to widen the window. With 26 of 80
corrupting repair it gave 2.6 and 7.3 s, against 3.2 and 4.3 s without.

An exposed forker's cited chain was fetched backwards, one event per round trip, and its first gaps were abandoned before
the last event arrived. One of 200 random fork scenarios stalled for good. The whole range is now requested at once.

## Two encodings of one event

Padding bits, unused skip counts and absolute timestamps let a creator vary the bytes under one signature, so that honest
symbols failed audits. Only the canonical encoding is accepted now. A first version also muted a peer that sent any two
encodings of four events. That broke P5 in 6 of 40 runs: a forker whose first forks nobody had heard was muted before
one of its forks could be verified. Only equal signatures count now.

Campaign seed 230061 violated P5 while its unicast channel had collapsed and nothing was ordered for 102 s. It exposed no
fault in the handling of evidence, but reading that code did: a conflicting parent below the frontier was never fetched.

## What remains

- `dishonest.toml` meets its limits on some seeds only, and never breaks a promise. At 6d84e6d, p99 in `sim` is 3.15, 2.27
  and 20.3 s on seeds 1 to 3. Earlier commits gave 2.5 s on seed 1, and on processes 2.89 s on seed 1 and 3.04 s on seed 2.
- Joiners take 10 to 45 s, because the forgers answer first. On seed 3 a joiner's replay stopped at one gap after it had
  reported its log as current, and it needed two more checkpoints. Why requests did not close that gap is unknown.
- Alone at 26 of 80, every behaviour that was run converges, but forks and floods take 18 to 31 s at p99 in a 12 s run.
- On a flooded channel one probe train delays its sender's events by 1.5 s.
- One member of 40 that claims 55 to 62% loss and subscribes to relays raises p99 from 0.56 to 2.6 s.
- Campaign seed 30122 at 2391594 left one honest voter's transfers pending beside two `valid_flood` members. The cause is
  unknown, and later commits do not reproduce it.
- `flood` offers 10% of the channel, which is eight equal shares at 80 members.
