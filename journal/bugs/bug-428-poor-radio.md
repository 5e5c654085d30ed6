# Bug 428: honest groups on a poor radio do not converge

**Found by** the scenarios `weak_members` and `access_point`. **Still open for slow or fading channels.**

**How it shows.** `weak_members` converges on seed 730105002, with a p99 of 2.1 s, since [coded repair](../coded-repair.md) serves a weak member's deficit. No run of `access_point` was completed.
Twenty members over three hops at 250 kbit/s, with sleeps, joins and a partition, converge, but a median seed has a p99 of about 50 s and some take over two minutes. Campaign seed 91000141,
with 32 members, 40% loss and fades at 5 Mbit/s, had not formed after 420 s.

**Causes.** Over three hops, answers to pulls fill the channel while the group stalls. The fading run keeps a period of 40 ms, so a fade soon exceeds what pulls reach; that cause is inferred.

**Failed attempts.**

| Attempt | Median p99 of 3 to 8 seeds |
| --- | --- |
| A pull cancels its sender's answer at other servers | 37 s, against 36 s |
| Pulls over several hops are charged to their sender's share | 50 s, against 50 s |

Twelve members with four joiners on `shared_unicast` at 250 kbit/s miss their drain time on 3 of 56 seeds. In one of those, each event was retransmitted 49 times for 15 receivers. A lower
share for the hub (4 of 56) and a longer memory of what it has sent (1 of 56) made no significant difference, and were dropped.

**With the fixes of [bug 427](bug-427-groups-do-not-form.md).** The three slow hops converge 22 to 70 s after the load on six seeds, with a median of 41 s. Before, they took 40 to 140 s,
with a median of 88 s. Fewer turns by voters with a backlog gave no gain, and were dropped.

Just before those fixes, `access_point`, `weak_members` and `fading` each converged on seeds 1 to 3 with no pending transfer. They were not run again.

Seed 91000141 is not fixed. In a trace of 80 s the group kept ordering, in bursts up to 10 s apart, with 27 to 32 voters. Some always lagged. Fades of 400 ms on average often exceed the 720 ms after which a
voter is reported silent, which probably causes the suspensions. A silence timeout that follows the measured fades is untried.

**Test.** `honest_members_recover_from_faults_over_three_slow_hops` is expected to fail.

## Later attempts

| Three slow hops, simulated | Seeds | Time to converge: median and longest | Suspensions of present voters |
| --- | --- | --- | --- |
| `da87f10c` | 1 to 8 | 50 s, 104 s | 8 |
| With the fixes of bugs 3182 and 1176, and the distances of [bug 1171](bug-1171-relays-miss-an-event.md) | 1 to 8; 9 to 20 | 50 s, 62 s; 53 s, 83 s | 9; 4 |
| Also that bug's longer queue. Kept. | 1 to 8; 9 to 20 | 65 s, 108 s; 47 s, 67 s | 7; 1 |

Those differences are within chance. No run was traced again.

For fades, a silence timeout of 2.9 s wherever the measured fades exceed 150 ms did not help. With 32 members, 40% loss and fades of 400 ms at 5 Mbit/s, four seeds had 32 suspensions against 24,
and one of each four did not converge. So the reports are probably not what suspends those voters. It was dropped.
