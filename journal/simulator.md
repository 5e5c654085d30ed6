# One driver for processes and simulation

## Problem

`run` and `sim` must apply the same load and faults and reach their verdicts in the same way, and a simulation must replay
from its seed. At first 48 s of an 80-member group took 63 s of CPU, nearly all of it inside the engines.

## Decisions

- **Commands and observations in steps of 50 ms.** Commands keep their exact times; only the driver's reactions wait for
  the next step. An asynchronous driver would have needed a deterministic executor.
- **Parallel windows.** No node can affect another within the radio's latency, so nodes run a window independently and
  their frames are merged by time and id. A test compares whole histories at 1 and 3 threads.
- **Verdicts from the history alone.** The checker reads only records, so `huddle-bench check` repeats it offline and each
  check has a synthetic history that fails it.
- **Matching transfers without a reference.** An id in the memo would have more than doubled an entry's size. The payee's report is
  matched by payer, payee and amount if that is unique, and otherwise by the position that the payer reports.
- **Funding by top-up.** With the founder as issuer, joiners could not be funded once it had left.
- **`catch_up_bytes` from captured frames.** Nodes' counters are not an outside measurement. Frames do not say whom they
  serve, so the figure includes all control traffic of the interval.

## What went wrong

The checker first assumed that one node's statuses arrive in order, which a stream and a poll over HTTP do not guarantee.
It now compares heads that are at least 3 s apart.

In an overloaded run the checker reported P1 and P2 for a correct history. Before the audit, the driver gave each ambiguous
payee report the oldest equal submission, which the payer had not accepted yet, and the payer then named another. The driver
now decides only after the last observation, prefers acknowledged submissions, and records the audited log after that, so each
report is still compared with the log.

A P6 report that an acknowledged transfer was neither pending nor final was traced to a joiner that judged a payment to an
account opened just before its own on a ledger that lacked that account.

## Speed

A profile of 80 members at b235ca1 has no cheap gain. The allocator takes 12%, BLAKE3 6%, and no function of the engine more
than 4%. Signatures are already verified once for all nodes, and the driver and the radio do not appear among the top 45 symbols.
At 879a761 the profile is as flat. The kernel spends up to 12% zeroing pages, but 30 s of `peak.toml` took 51 core-seconds by
default, 48 with mimalloc's purging off and 53 without huge pages (one run each), so the allocator keeps its defaults.

At 167e1a3, 32 simulated seconds of `steady.toml` took 24 to 31 core-seconds with one binary, depending on the machine's other
jobs. That hides any gain under 20%, so the first row has shares of the profile.

| Change | Gain by itself |
| --- | --- |
| A slot's search for commitments resumes after each insertion, and hashing uses a stack buffer (b4e8bce; identical histories) | None measurable. The election kept 8%. The guess that repeated scans were its cost was wrong: it is one scan per slot, with cold caches. |
| No engine step after another group's datagram (4dc7a19) | Six groups of `campsite.toml`: 16 s to 12 s, one concurrent pair, with the pruning of [old events](phone-cost.md) too. `neighbours.toml`: none. |

## Contention

A first model froze each backoff counter during a transmission, as the original DCF does. The model now counts a transmission as
one slot, as EDCA and Bianchi's analysis do. That can be checked against closed forms, for broadcasts and for the retried uplink,
and it reduces a station's state to the index of its next slot, so a step costs a heap operation and not a pass over all stations.
The uplink keeps `bitrate_bps`, which is pessimistic: real stations reach an access point faster than it broadcasts.
