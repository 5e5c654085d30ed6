# Measuring and checking customers without a ledger

## Problem

The benchmark's customers were full members that sent `transfer`, so it measured neither a scan nor a `purchase`. The prototype of
[light customers](light-customers.md) had padding in place of requests. The site had no stall, no ticket and two groups per channel.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| What a simulated customer is | The product's whole `Device`, with its files on a tmpfs. `arena` takes about 18 s of CPU time per simulated minute in the dev profile. | `Visit` alone with tickets in memory. It would be a second implementation of signing, storing and the rules for a second attempt. |
| Which code it scans | The one that the founder makes at the opening, as before. Each customer of a four-till stall therefore fetches the roster's chain. | A code printed after the staff have joined, which would save 5 to 7% of `arena`'s channel. |
| When `arrival_ms` starts | At the purchase call, on a running node that holds its ticket | At the start of the process, which is no part of a scan. For members that join it still starts there. |
| `latency_ms` | It omits the first purchase after an arrival or return, as it omitted a member's first transfer. | Counting those twice would have changed what the limits mean. |
| A busy payer | Every purchase has `is_further_order`. | Without it a device applies one of its concurrent purchases, and `busy_stall` would measure refusals. |
| The old path | `group.has_full_customers`, for the tests of customers that join | Deleting those tests while the product has the path |
| The site's customers | Any phone on the stall's channel, so the site keeps its 60,000 processes | A process per purchase |

None of the rejected options was built.

## Figures

Each is one run of a dev build, on a shared 32-core machine with a load average of 45 to 90. Later commits changed the exchange.

| Commit | Run | Result |
| --- | --- | --- |
| f7fc449 | `food_stalls`, simulated, 40 s, seed 1 | Arrival p99 0.86 s, airtime 0.44 |
| f7fc449 | `arena`, simulated, 60 s, seed 1 | Arrival p50 2.8 s and p99 16 s. Airtime 0.74: gossip 0.43, rosters 0.073, `Open` 0.070, shares 0.055, control 0.053, requests 0.052, `Hello` 0.040, polls 0.014 |
| f7fc449 | `busy_stall`, simulated, 40 s, seed 1 | 8 of 6,063 purchases applied. `Open` took 0.25 of the channel and gossip 0.03, and the tills' queues overflowed. |
| 39a90dd | `arena`, 400 real processes at a time, 60 s, seed 91004 | Arrival p50 1.5 s and **p99 5.3 s, against a limit of 2.5 s**. Airtime 0.64, no violation, nothing pending. |

**Overload** (6c8a456, simulated, seed 91002) misses its target. `arena` ran with
`--set 'churn.phase=[{at_s=40,hourly_ratio=288},{at_s=80,hourly_ratio=144},{at_s=90,hourly_ratio=144}]'`:

| Interval, s | Purchases per s | Final at both ends per s | Arrival p50, s | Arrival p99, s |
| --- | --- | --- | --- | --- |
| 0 to 40 | 7.7 | 6.9 | 1.3 | 4.4 |
| 40 to 80 | 15.6 | 5.4 | 9.0 | 30 |
| 80 to 90 | 8.2 | 5.7 | 11 | 26 |
| 90 to 120 | 8.5 | 8.5 | 4.1 | 17 |

Doubling the churn also halves a customer's stay, to 15 s. One that walks off first is no sample and does not count as final, so these
percentiles understate the wait, and the throughput omits sales that only the till saw.

**The 10,000th customer** (6c8a456, real processes, seed 91001) costs what the first does. One till served 10,296 new customers in 530 s:
`walk_up` with `group.members=81`, `load.transfers_per_s=0`, `churn.hourly_ratio=1778`, `churn.silent_ratio=0`, and phases at 30 and 500 s.

| Customers | Airtime per purchase, bytes | Arrival p50, ms | Arrival p99, ms |
| --- | --- | --- | --- |
| The first 585 | 1,540 | 558 | 1,391 |
| The last 590 | 1,552 | 569 | 1,277 |

The till's CPU time and syncs per purchase were not measured by interval.

**A small site** (nodes of 6c8a456, seed 91003): one contended channel with 8 stalls, 12 kitties and 159 processes, and 60 s of load. All 174 payments became final, with
p50 0.6 s and p99 2.1 s, on a machine that the report lists as overloaded. `huddle settle` exited with 0, and its amounts matched for 8 vendors, 75 tickets and 12 kitties.
Its groups had 8 members on average. **The festival's own channel, with 600 phones, has not been run,** nor has a peak group beside 19 others.

## Wrong guesses

- **A site falls silent once its groups have closed.** A closed stall's staff send a beacon every 4 to 8 s, so each shard waited for its whole overtime.
- **Overlapping offsets on the air prove a second signature.** A backup takes a signed request to a new device, which sends it again.
- **A vendor is paid every sale.** Its stalls are paid once for a cloned ticket's offsets, and the rest is disputed.
