# Bug 1175: busy full customers exceed a p99 of 2 s on some seeds

- **Found by** `four_tills_carry_the_purchases_of_a_few_busy_customers`, when other changes redrew its seeded run. **Rarer, but still open.**
- **Symptom.** Sixteen full customers send 100 purchases/s to four tills. All apply, with a median of 0.5 s.
- **Cause.** On seeds 23 and 41, the slow purchases are those of the first two seconds of the load. Turns then take up to 92% of the channel before the period has grown, and the voters' probe trains
  add up to 42%, because the idle stall has few samples. The offered load is 110 to 140% for a second, and the backlog takes another second or two.
- **Tests.** `four_tills_carry_busy_customers_on_every_seed` allows 2 s on up to 160 seeds, in batches of 32, and is expected to fail. `four_tills_carry_the_purchases_of_a_few_busy_customers` requires that of seeds 1 to 3.
  A median above 0.7 s or a p99 above 4 s fails both.

| Build | p99 on seeds 1 to 12, simulated | Median p99 | Over 2 s |
| --- | --- | --- | --- |
| Release 0.5.0 | 0.9 to 2.2 s | 1.2 s | Seed 12 |
| `5d40f260` | 0.9 to 2.6 s | 1.1 s | Seeds 1, 9 and 11 |

| Failed attempt, seeds 33 to 72 | p99: median, 90th percentile and worst run |
| --- | --- |
| None | 1.2, 1.9 and 2.2 s |
| No probe train while the scheduler has a backlog | 1.3, 1.9 and 2.3 s |
| No probe train above half of the channel's load | 1.2, 1.6 and 2.8 s |

So the trains are not the main cause.

## What helps

Turns took their whole share, 62% of the channel, and left 17% to requests that need 15%. So any backlog lasted for seconds. Three changes are in the code:

1. A customer learns the size of turns from those that it overhears ([bug 3740](bug-3740-customer-overcharges-turns.md)).
2. The requests whose purchases an event carries count toward the turns' share. `turns_and_the_requests_of_busy_customers_together_keep_to_the_airtime_target` tests it.
3. A customer's retry also waits for the channel's queue. It has no directed test.

| Changes, 20 s of load | Seeds | Median p50 | Median p99 | Worst p99 | Over 2 s | Airtime |
| --- | --- | --- | --- | --- | --- | --- |
| None | 1 to 160 | 0.51 s | 1.23 s | 4.5 s | 13 | 75% |
| 1 | The same | 0.51 s | 1.19 s | 4.0 s | 12 | 75% |
| 2 | The same | 0.54 s | 1.22 s | 9.4 s | 5 | 67% |
| 1 and 2 | The same | 0.54 s | 1.22 s | 3.5 s | 3 | 67% |
| All | The same | 0.54 s | 1.17 s | 3.8 s | 5 | 67% |
| None | 1001 to 1096, not tuned on | 0.51 s | 1.20 s | 4.5 s | 12 | 75% |
| All | The same | 0.54 s | 1.21 s | 2.3 s | 1 | 67% |

**Cost.** The median rises by 25 ms. The gain of change 3 is within the noise: over the first 6 s of 112 seeds, the median p99 fell from 1.35 to 1.26 s. It was kept also because without it seed 3, which a
passing test runs, takes 2.7 s.

**What failed.** Charging twice the requests' airtime raised the median to 0.72 s. Backups that ignore an event without the request, as they do for sale requests, raised the median p99 of the first 6 s to 1.49 s.

**What remains.** The first purchases after an idle period wait 0.5 s for the tills' clocks. In the surge that follows, up to half of the carried runs were duplicates on seed 3.
