# A site without a coordinator

`huddle-bench run` has one driver that passes invites around and matches payers with payees. A site must do both with
no channel between machines other than the nodes' frames.

| Problem | Chosen | Rejected without building |
| --- | --- | --- |
| Invites | Genesis, keys and invites derive from the seed. The harness creates the founder's store before its process starts. | Publishing invites between shards is a side channel, and makes a shard wait for another. |
| Which transfer a payee received | Amounts between two members cycle through 2,400 values. | An id in the reference adds bytes to every frame, and changes the latency being measured. |
| Result size | Up to 6,000 transfers per group, and sums that cover all of them. One statement per group. | Histograms per side cannot give the later of payer and payee. |
| Restart | Each step is idempotent and derived from the clock. Observations go to a synced journal. | |

A founder creates its group only if its shard started before the group opened. Otherwise it may be a replaced machine,
and creating the group again would sign a fork.

## Density

About 210 nodes in 7 quiet groups were pinned to 4 vCPUs, which other jobs also used: 52 nodes per core. Mean CPU was
0.9 to 1.6% of a core per node, which fits. The peaks do not: a group that is ordering anything costs about 5% per
member, so one 70-member group that is forming takes nearly all 4 cores. The report flagged the machine as the limit
in all three runs.

| Run | Closed | Largest group p99 | Emulator lateness p99 |
| --- | --- | --- | --- |
| All groups dissolve at the same instant | 4 of 7 | 3.2 s | 2.0 s, over the whole run |
| Dissolutions spread out (68c208c) | 6 of 7; the 70-member group ended with 5 members voting | 2.9 s | 183 ms |
| The same after the catch-up changes up to bf27a60, with debug logs | 7 of 7 | 50 s | 2.1 s |

So 50 nodes per core is not shown. More cores should average the peaks out better, since a channel is spread over 8
machines.

## The false P1 violation

An overloaded run of 160 groups reported that a member's entries did not sum to its closing balance. The shard stopped
reading the streams at the end of the run, summed the entries, and only then read each member's status, one member after
another. Entries that were in a socket buffer, or became final in between, were missing from the sum.

Three runs of 80 nodes on one core with `drain_s=0.3` did not reproduce it, because the statement's source was as late as
the others. Stopping one of two shard processes for 10 s, with its nodes running, gave 4 violations among 20 members at
5f53954 and none at 993301a. The audit now reads the status first, and waits until the stream has delivered the newest
entry of the node's history. A stream that never does is a violation, so a node that fails to wake its subscribers would
still be caught.

## 50 nodes per core

Cluster machines are AMD EPYC virtual machines whose speed varies by up to a factor of 2, and whose data directory is on
a loop device. The runs have 27 quiet groups (814 nodes) on 4 × 4 cores, with `ramp_s=90`, `formation_s=40`,
`duration_s=150` and the festival's load.

| Run | CPU under load | Closed | Median and largest group p99 | Emulator lateness p99 |
| --- | --- | --- | --- | --- |
| [Bundled deliveries](emulator-threads.md), [timers on the receive thread](phone-cost.md) (865908f) | 60%, bursts of 90% | 27 | 1.4 s, 3.6 s | 1,180 ms |
| The same with `nice` for the nodes; one machine lost up to 15% to its host | | 26 | 1.7 s, 3.8 s | 0 ms |

The guess that the harness was the main cost was wrong. Before these changes the emulators took about a tenth of the
machine and the nodes the rest; after them the whole shard process takes 0.1 of 4 cores.

The group that did not close had 78 members. A 40 s overload left its voters up to three blocks apart with 2,400 to 3,100
live events each, and it stayed so for 130 s on idle machines and after a restart of all its nodes. A lagging voter had
781 gaps and closed 12 per second: it started a catch-up every 2 s, and each postponed its requests. It also blamed honest
peers for events that it had expanded wrongly. After 124d95a and 231dc04, 181 nodes on 2 cores at five times the load
took up to 70 s per transfer, made all 112 final, and closed all 4 groups 80 s into the overtime.

With `nice`, the shard's own timers stayed punctual on a saturated machine and no longer showed the overload. The nodes'
run-queue time does: 0.1 to 0.3 of their CPU time at 23 nodes per core, 1 to 14 at 51, and 110 in the run above.

Where a quiet group's time goes:

| Item | Measurement |
| --- | --- |
| One payment | 17, 10.4 and 6.5 events per voter at 10, 30 and 60 members, each with a sync. An estimated 45% belong to the checkpoint that follows 20 s later. |
| Formation | 1.15 core-seconds per node at 50 members, as much as 100 s of the load |
| Signature checks | About a quarter of the machine's busy time. The AVX-512 backend of `curve25519-dalek` took 43 µs against 54 µs in one microbenchmark, and was left out because no phone has it. |
| Allocation | About 8% |
