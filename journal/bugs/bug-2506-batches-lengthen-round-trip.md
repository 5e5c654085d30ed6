# Bug 2506: batches of datagrams slowed a contended channel

- **Found by** alternating runs of releases 0.4.1 and 0.5.0 on real processes.
- **Symptom.** `contention` had a p99 of 1.57 to 1.74 s, against 1.07 to 1.34 s. Without contention the releases were equal.
- **Cause.** A node reads its socket in batches of up to 60 ms, and checks their signatures together. Every event of a batch got the time of its last one, so the measured round trip was
  about 20 ms too long. A voter derives the phase of its turn from that time, and turns collided 75% more often. That the error differs between voters, and so moves turns onto each other, is an inference.
- **Fix.** A staged event keeps its own time, and a citation counts at that time.
- **Test.** `batches_of_datagrams_do_not_slow_a_contended_channel`. The simulator shows the bug only with `group.poll_interval_ms=60`.

## Measurements

One run each. The cells are p50 and p99 in ms. Real runs had 40 s of load, the corrected emulator, and ten cores at high priority on a machine with a load average of 140 to 300.

| Variant | Simulated, 20 s, seed 8820001 | Real, seed 8841002 | Real, seed 8841003 |
| --- | --- | --- | --- |
| Release 0.4.1 | | 851, 1,926 | 841, 1,175 |
| Before | 875, 1,654; at a later commit 843, 1,455 | 958, 1,921 | 1,000, 1,937 |
| Batches of 20 ms | 760, 1,080 | | 853, 1,257 |
| A read when a collision of the own event would show | 876, 1,702 | | |
| Arrival times are not raised to the time of the previous call | | | 925, 1,846 |
| A period that returns sooner after a checkpoint, grows with collisions, and no trains during those | | 980, 1,739 | 968, 1,851 |
| **Each staged event keeps its time** | 785, 1,114 | 856, 1,191 | 893, 1,402 |

On the further seed 8841004, real runs had 832 and 1,905 ms in release 0.4.1, and 870 and 1,886 ms with the fix.
Shorter batches would cost about 40% more wake-ups. The fix costs 8 bytes per staged event.

**Wrong guesses:** that the period's tolerance on a contended channel kept it too long, although the releases had equal periods; and that the creator noticed a collision too late.

**Open.** The full scenario, simulated without batches, had a p99 of 1.24 to 1.28 s on three seeds before this fix, against a limit of 1.2 s. The fix does not act there. In one trace a train of large probes
just after the formation started a second with 97% airtime. The sixth row's changes aimed at that, gained little on real processes, and were not kept.
