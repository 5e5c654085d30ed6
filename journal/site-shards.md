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
