# Dissemination among dishonest members

The [scheduler](airtime-scheduler.md) and [pulls](pulls.md) have replaced the muting, backoff and limits per peer of this entry.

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

## Avoiding ambiguous citations

All earlier remedies resolved ambiguous events after the fact. With 26 of 80 equivocating, each voter had cited about eight
forks before their proofs arrived, and the quorum needs all 54 honest voters. Seed 1, 20 s, at 4a41e24:

| Change | p99 |
| --- | --- |
| None | 18.5 s |
| Skip turns for two round trips after an exposure | 11.2 s |
| And: rank the submitters of each proof, expose on a carried proof, and list no side from before the fork | 6.5 s |
| For comparison, 26 silent voters (12 s) | 2.5 s |

The three changes of the third row were not measured alone. Random submission delays had given 88 proofs a second.

## Stalls

Each row has a test that fails without its fix, except the last.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Restored members requested 30 events without end (`collusion_after_restore`). | Wrong guess: the colluder's forks. The events named the epoch before the checkpoint, so the answers did not parse. | Ask for the explicit form. |
| That fix made 8 of 1,268 campaign groups fail to form. | A joiner derived another epoch's encoding for explicit events, and then muted their honest creator for sending two. A relay could have caused the same. | Only encodings from the creator count. |
| A voter's payments stayed pending after a one-way partition. | Its 480 events cited pruned ones, and each took a round trip. | Request them in batches. |
| The same, found by reading. | Events beyond ordering's window were never delivered again. | Retry them after each block. |
| A member one block behind an epoch change stalled. | All honest voters had new ids, so it addressed only the censors. | An id stays bound to a peer with the same key. |
| One member finished an epoch with a forker's uncited event. | The others asked for its compact form, which failed against their side. | Ask for the explicit form. |
| Every member requested events after one false summary. | Also its own future events. | No gaps for voters that take turns. |
| With 180-byte frames a lagging voter stayed behind. | A forker's unfillable gaps filled each request. | Each voter's earliest gaps go first. |

Not citing a chain beyond the admission window was rejected: an honest voter can have 500 live events, and a quorum that
needs it would never see its witnesses.

## Many flooders

No change brought 26 flooders of 80 near the other attacks. p99 of `valid_flood`, seed 1, 15 s; other work landed in between.

| Change | Result | Kept |
| --- | --- | --- |
| Carry one run per nonce; back off even if a third of the chains are broken | 32 s against 30 s, both cut off by the drain | Yes |
| Seek only the first gap of an unanswered chain, with the next row | 20.4 s against 22.2 s | Yes |
| Yield no airtime to the messages of a peer above its share | Share 0.56 instead of 0.44, but a test of honest joiners on a slow channel failed | No |
| A solicitation of all members costs three tokens | 22.5 s | No |
| 3 solicitations per second after a burst of 20 | 15.5 s, but no convergence | No |
| Raise the detail only of events that may be misread | Not measured alone. Whole hashes had been a quarter of the honest bytes in a flooded campaign run. | Yes |
| Back off during a stall too, and prefer voters that answer as substitutes | No gain in six flooded campaign runs; not run at 26 of 80 | No |

## What remains

- `dishonest.toml` broke no promise, but does not meet its limits on every seed. At eaeed1e, p99 in `sim` is 2.68, 2.82 and
  3.62 s on seeds 6 to 8. Seed 8 suspends three honest voters and does not converge. Builds shortly before gave 2.50 to
  2.72 s on seeds 1 to 5. A run on processes (seed 9, on a busy machine) degraded after the joins, to a median of 15 s in the
  last seconds, and was ended before its report. Neither failure was traced.
- Joiners take 16 to 33 s: forgers answer first, and a checkpoint is stale by the time it has crossed the flooded channel.
- Alone at 26 of 80 (seed 7, 12 to 20 s, at 4b4227b), no honest voter is suspended. p99 is 5.5 s for `equivocate`, 5.8 s for
  `collude`, 7.8 s for `fork_bomb`, 8.9 s for `double_spend`, 8.0 s for `false_feedback`, 3.5 s for `corrupt_repair` and 3.3 s
  for `withhold`.
- At eaeed1e `flood` takes 28 s on that seed, and `valid_flood` orders nothing in a 60 s drain. Requests for the flooders'
  broken chains take 10 to 15 KB/s and exhaust the recovery budget, which leaves 1 KB/s of answers for the voters that lag.
  Backing off during a stall is the next thing to try there.
- Campaign seed 710606 (7 flooders of 48, 40% loss in bursts, no spare voter) does not converge within its drain.
- A stalled member does not seek another side of a forker's sequence that it already holds, although a peer may have decided
  with it. No run has shown that case for certain.
- `flood` offers 10% of the channel, which is eight equal shares at 80 members.

## The test of each behavior

[The safety page](../docs/safety.md#dishonest-senders) has the responses.

| A member | Test |
| --- | --- |
| Skips one of its events, so that all later ones wait | `a_gap_that_nobody_can_fill_costs_few_requests_and_no_catch_up` |
| Runs far ahead in its own chain | The same |
| Shows an event to one voter only | `an_event_that_one_voter_holds_is_requested_from_that_voter` |
| Encodes an event in a second way | `an_event_is_accepted_in_its_canonical_encoding_only`, `a_voter_that_keeps_sending_a_second_encoding_does_not_stop_the_group` |
| Forks below the frontier | `a_citation_of_another_side_of_an_ordered_event_exposes_the_forker`, `a_late_fork_that_only_a_partitioned_member_hears_leads_to_an_expulsion` |
| Sends wrong symbols | `a_member_that_has_verified_no_event_adopts_the_suspects_of_the_group` |
| Forks against a pruned or skipped event | `a_citation_of_another_side_of_a_pruned_event_exposes_the_forker`, `a_member_that_skips_its_side_of_a_fork_by_a_checkpoint_exposes_the_forker` |
| Forks across a partition | `fork_is_exposed_after_random_partitions_and_restarts` |
| Forks behind a gap in its chain | `a_fork_under_a_retired_id_whose_chain_has_a_gap_is_exposed` |
| Floods the channel | `a_flood_neither_stalls_the_group_nor_hides_a_fork` |
| Floods pulls | `a_flood_of_requests_gets_bounded_service` |
| Sends invalid events under other members' addresses | `invalid_events_under_the_addresses_of_members_delay_no_payment` |
| Serves false anchors | `second_sync_avoids_the_source_of_anchors_that_no_block_followed` |
| Floods catch-up, or serves wrong or slow data | `crates/huddle-catchup/tests/catch_up` |
