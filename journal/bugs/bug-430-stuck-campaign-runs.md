# Bug 430: campaign runs are stuck or slow

**Found by** the convergence tester, a model, in 350 campaign seeds. **Still open.**

**How it showed.** In seed 91000315, one flooder among twelve members over two hops kept a voter behind for good.

**Cause of that run.** The voter was out of the flooder's range. Its neighbors relayed the flooder's pings, so it marked all of them as flooders and limited its own rate. Its requests then shared that rate
with one queue of relayed messages per neighbor, and expired unsent.

**Fix.** Fewer than a third of the voters are marked at a time, and a node's own messages get every second grant. The [stream's guarantee](bug-426-cheats-block-catch-up.md) was found in the same run. The scenario
then converged within 40 s on 5 of 6 seeds, against 2 of 4.

| Other seeds | Result |
| --- | --- |
| 91000159, 91000271 | Converged before those fixes |
| 91000127: 60 members, two hops, 40% loss and 18 cheats | Stuck before those fixes, and not run again |
| 91000141 | [Does not form](bug-428-poor-radio.md) |
| 91000147 | No run was completed |
| 9711966, 9850459, 9851168, 9860857, with a leaving member | Converge. Any change reshuffles a seed, so that is weak evidence. |
| 9880845 | Stuck. After the departures, no member answers any request of a needed voter, which appears to be out of everyone's range. |
| 81 new seeds with 5 members | None stuck or slow |

The mesh that joiners can cut did not stall with [today's invites](bug-408-new-invite-cannot-recover-store.md): `voters_that_only_joiners_connect_keep_ordering` passes on four seeds.

**Tests.** `fewer_than_a_third_of_the_voters_are_flooders` and `relayed_messages_of_many_neighbors_do_not_delay_an_own_one` pass. `newcomers_join_over_two_lossy_hops_among_flooders` is expected to fail: on 6 of 8 seeds, the group has not
converged 90 s after the load. In the one that was traced, the journal grew faster than the newcomers' stream.

**Voters that only non-voters connect.** In `stuck/7200394.toml`, suspensions left one needed voter out of the range of the other two. Only voters relayed, so each event crossed by a probe, and the sleepers
were still resuming 90 s after the load. A non-voter now repeats an event for a voter that reports no path to its creator. `scenario_7200394_converges` runs 12 seeds, of which 3 failed before.
That costs up to one copy per non-voter in range, in the `Repair` class, also if the report is false.

**New seeds.** No run reported a violation. The builds differ in unrelated fixes too.

| Build | Members | Runs | Stuck | Slow |
| --- | --- | --- | --- | --- |
| `048cce5`, from seed 44700000 | Any | 171 | 2, both with [fork bombs](bug-429-floods-stop-the-group.md) | 9 |
| With the fixes of bug 429, from 44710000 | Any | 80 | 0 | 6 |
| With relays by non-voters too | 4, 7 and 11 | 2,815 | 0 | 14 |

The first two campaigns were stopped with runs in progress, which are likelier to be stuck. The slowest run took 577 s after its load: 58 members over two hops, with three flooders (44710055).

**Later campaigns.** Neither had a violation or a stuck run. The goal of 1,000 seeds was not reached: one takes about 20 s of CPU time.

| Build | Members | Runs | Slow |
| --- | --- | --- | --- |
| `cdc6b28`, from seed 55300000, stopped with three runs in progress | Any | 66 | 55300054: 309 s, in which lost stores fetched the log [among forgers](bug-426-cheats-block-catch-up.md#forgers-that-hold-an-attempt) |
| With the fixes for that, from 55400000 | 10 | 153 | 55400005: 92 s |

**Two lossy hops.** At `cdc6b28`, seeds 1 to 3 of the expected-failure test took 76 s, 295 s and over 300 s. Members at the ends never see a full channel, so they mark no flooder and serve them. Members in the middle
also mark honest newcomers. In seed 3, suspensions left a third of a roster dishonest. No fix for the marking was tried.

**Last campaigns.** None of 1,022 completed runs had a violation or was stuck, and 16 were slow. Most of them had small groups. No slow run was traced.

| Build | Members | Runs | Slow | Slowest, after the load |
| --- | --- | --- | --- | --- |
| Release 0.4.0, from seed 66100000 | Any | 98 | 5 | 66100022: 472 s, with 8 flooders among 60 members and 40% loss |
| With the fix of bug 478, from 662130000 | 13 | 170 | 7 | 662130100: 334 s, with a flood on a shared unicast channel |
| The same, from 66270000 | 7 | 754 | 4 | 66270534: 142 s, at 250 kbit/s |

Seeds 66100006 and 66100073 were still running when the first campaign was stopped, 18 minutes after its time limit. They may be stuck.

## Marks at the ends of a line

In a trace of seed 1 of the expected-failure test, a member in the middle marked three flooders from 80 s on, and those at the ends none. They had a backlog most of the time, and four voters were suspended at once.

**Failed attempt.** A node counted the senders that it cannot hear when it judged whether the channel is full, so that the ends mark flooders too. None of seeds 1 to 6 then converged, against three,
and the median p99 rose from 12 to 29 s. Why was not traced. The ends may mark the honest relays.

## The earlier seeds again

The generator has changed, and a seed now also selects its family, so these need not be the scenarios that were once stuck. At `da87f10c`:

| Seed | Result |
| --- | --- |
| 9880845, 66100006, 91000127 | Converge |
| 77002121, 77003008 | Slow: 96 and 93 s |
| 66100073 | **Stuck** after 900 s with nothing pending: 72 members over three hops, 15 of them flooders. Ordering continued with about 60 voters, and the others were catching up or resuming. It is [traced below](#seed-66100073). |

| Build | Members | Seeds | Completed | Violations or stuck | Slow |
| --- | --- | --- | --- | --- | --- |
| `da87f10c` | Any | From 520000000, stopped with three runs in progress | 105 | 0 | 8 |
| `da87f10c` | Any | 520000100 to 520000235 | 133 | 0 | 11 |
| `f4c43243` | 12 | 520002000 to 520002514 | 515 | 0 | 63 |
| `f4c43243` | 5 | 520003000 to 520003935 | 936 | 0 | 58 |

The first two rows share a few seeds. Three runs of the second had not ended at least 50 minutes after their start, on a busy machine, and took 9 GB together. They may be stuck, and the campaign does not name them.
Most slow runs missed a derived limit. The slowest are [bug 3480](bug-3480-flood-on-a-shared-unicast-channel.md).

## Seed 66100073

At `b540109c`, 15 of 72 members flood from 4 s after the formation, over three hops. The group never stops: all 79 transfers apply, with a median of 56 s. But ordering is so slow that a roster change takes about 100 s.

| Time after the formation | Roster |
| --- | --- |
| 80 s | 71 voters: the double-spender is expelled. |
| 168 s | 56: the first suspensions |
| 189 s | 54 |
| 910 s, four epochs later | 49, which is `min_voters` |

In the first 210 s, 15 members sign a `Resume`, five of them more than once, while the roster only shrinks. The five newcomers each install four checkpoints and sign none. At the end, 20 members are
resuming, six are catching up, and one newcomer has reported nothing. So this is starvation by the flood, as on two lossy hops, and the trace showed no state that a node cannot leave. No fix was tried.
