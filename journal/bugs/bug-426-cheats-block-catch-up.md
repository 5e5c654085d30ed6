# Bug 426: cheats keep honest members from catching up

**Found by** the scenarios `dishonest` and `dishonest_recovery`, and traced by the convergence tester, a model. **Partly fixed:** its test converges on all 12 seeds, but an arrival can still take 37 s. [The latest changes and results](../cheats-and-catch-up.md) supersede the figures below.

**How it shows.** Newcomers among forgers and flooders need tens of seconds, or do not arrive before the run ends.

**Causes.** [One server per attempt](../catch-up.md) and the [defenses against floods](../floods.md) removed the first ones. A trace then showed a server that sent two symbols
per second on a half-idle channel of 5 Mbit/s. The wait for the shared stream's guaranteed airtime started again with every overheard datagram, so on a busy channel it never ended.
Its test had checked a single instant.

**Fix of that cause.** The guarantee has its own clock. In `the_shared_stream_keeps_its_part_while_overheard_traffic_never_pauses` the stream gets 10% of the channel instead of 0.6%.
With 4 forgers and 3 flooders among 22 members, two newcomers arrived within 40 s of the load on 6 of 6 seeds, against 4 of 6. The median arrival was still 23 s.
On seed 730105002, `dishonest` and `dishonest_recovery` converge in full, with arrivals of up to 70 and 55 s.

**Evicted blobs.** A receiver held 16 incomplete blobs, and twelve forgers send 48. In campaign seed 44700026 the honest server's symbols were evicted before the next ones came. It now holds 256, within the same
bytes, and a request also lists the 8 that are furthest along (`forged_checkpoints_of_a_third_of_the_voters_displace_no_incomplete_blob`). That seed's members then got their checkpoints, but it still had not converged 100 s after the load.

**What remains.** Under a flood a server has about 2 kB/s, so a checkpoint is 15 s old or more when it is installed, and the buffered frames often do not bridge that. Halving the turns' share during a stream did not help (3 of 5 seeds, against 4). A strict request has no such guarantee, and forgers make every request strict. Extending it was rejected: one cheat's signed requests could then claim it at every server.
Under a flood the journal also grows faster than the stream delivers it.

**Test.** `newcomers_catch_up_among_forgers_withholders_and_flooders`.

**Cost.** Over several hops, several servers now take that airtime at once. At 250 kbit/s the median p99 of ten seeds was 58 s with the fix and 44 s without, which is within the spread between builds.

## Forgers that hold an attempt

Traces of `dishonest` seed 5533 and `dishonest_recovery` seed 5531 showed three more causes, and [bug 464](bug-464-backfill-repeats-one-query.md).

| Cause | Fix | Test |
| --- | --- | --- |
| Forgers claim rank 0 under every seed, and their late offers inflate the round trip. An attempt without an honest server lasted minutes. | Among forgers, the round trips of its timeout count as at most 16 s, and most later attempts name a random voter. | `an_inflated_round_trip_does_not_prolong_an_attempt_among_forgers` |
| Four forged streams delivered each checkpoint first, and no block followed it. Each counted as progress. | That fails the attempt. A named voter's attempt accepts only its anchors. | `a_member_leaves_forgers_that_send_each_new_checkpoint_with_wrong_anchors` |
| A restored member or a senior voter shows `catching_up` until backfill ends, and cheats take backfill's airtime. | Among cheats, its queries are urgent. | `an_awaited_log_is_urgent_only_among_forgers` |

All figures are simulated. Some of the runs after the fixes used a prototype in which a further checkpoint still counted as progress.

| Scenario | Before | After |
| --- | --- | --- |
| `dishonest` | Seeds 5531 and 5532 converge, and 5533 does not. | 5533 converges. 5551 did not, with 1,563 transfers pending, but that [did not repeat](#seed-5551). |
| `dishonest_recovery` | 5532 and 5533 converge, and 5531 does not. | 5531 and 5541 converge. |
| A lost store among 5 forgers and 3 flooders of 28, seed 1 | No convergence 240 s after the load | 79 s |
| The expected-failure test, time after the load | 13 to 92 s on seeds 1 to 7 | 11 to 82 s on 11 of 12 seeds, and over 100 s on seed 11 |

So the traced causes are gone, but these few runs do not show a higher rate of convergence. Ten seeds per scenario were not run.

**Cost.** Forgers answer urgent queries too. In campaign seed 55300054 two lost stores got the log, but several other members fell behind meanwhile, and the run had not converged 120 s after the load.
Two honest members with different rosters can both claim rank 0, and then pass for forgers.

**Failed attempts.**

| Attempt | Result |
| --- | --- |
| During a flood with a stream, turns get only the guaranteed airtime | The test's 12 seeds converged in 9 to 43 s. But the flooders kept their votes, a restarted server did not mark them, and `dishonest_recovery` 5531 had a p99 of 156 s and did not converge. |
| Turns get half of their share instead | 9 to 85 s. `dishonest_recovery` 5541 did not converge. |
| With the first: four times the retained events, pulls during a sync, and orphans kept for 45 s | No gain on four seeds |

## Seed 5551

The failure of `dishonest` on seed 5551 did not repeat on a committed build, so it probably came from a prototype, and its cause is unknown.

| Build | Pending | p99 | Slowest transfer | Slowest arrival |
| --- | --- | --- | --- | --- |
| `5f43492`, which has the fixes above | 0 | 3.3 s | 30 s | 58 s |
| Release 0.4.0, with or without the fix of bug 478 | 0 | 2.9 s | 5.6 s | 14 s |

The first run was traced. As the attacks began, one honest voter decoded wrong events, got forged answers to its pulls, and fell behind. It was suspended, and
installed a checkpoint 26 s after its first request. The slower newcomer's first two attempts timed out after 16 and 33 s, and the third, with a named voter, took 8 s.
No further fix was tried.

## Campaign seed 1 with 40 members

The scenario has 13 members running `rewrite_history`, bursts of loss, collisions and an adversarial scheduler. Format version 5 changed its seeded run,
which now converges 397 s after the load instead of 20 s. The campaign allows 90 s. The same scenario on seeds 1 to 10 shows the weakness in both releases:

| Build | Seconds after the load, on seeds 1 to 10 | Over 90 s |
| --- | --- | --- |
| Release 0.4.1 | 20, 4, 29, 65, 71, over 100, 24, 5, 43, 6 | 1 |
| Version 5 | 397, 24, 7, 17, 43, over 100, 8, 3, over 100, 6 | 3 |

Ten seeds cannot exclude a higher rate. The medians are 27 and 21 s.

In the trace, eleven members fell behind on a channel that was 95% busy. Their attempts got forged pieces or timed out, and a checkpoint was often tens of
seconds old when they installed it: height 175 reached its first member at 176 s and another at 208 s. Every payment was applied. The fix of
[bug 950](bug-950-forged-addresses-made-every-peer-suspect.md) does not help, and no other was tried.

**Test.** `a_random_scenario_of_40_members_keeps_every_promise_and_converges` passes since `5d40f260`. No other seeds were run, so that may be chance.

## The server's airtime

One server has 3 to 4% of a flooded channel. [Several voters that send one stream](../floods.md#one-stream-from-several-voters) made arrivals faster, but that change is not in the code.

**Test of the arrivals.** At `da87f10c`, seed 10 of the twelve has an arrival of 37 s, and seeds 13 to 24 have none above 24 s. `newcomers_arrive_within_30_s_among_forgers_withholders_and_flooders` is expected to fail.
