# Bug 1175: busy full customers exceed a p99 of 2 s on some seeds

- **Found by** `four_tills_carry_the_purchases_of_a_few_busy_customers`, when other changes redrew its seeded run. **Still open.**
- **Symptom.** Sixteen full customers send 100 purchases/s to four tills. All apply, with a median of 0.5 s.
- **Cause.** On seeds 23 and 41, the slow purchases are those of the first two seconds of the load. Turns then take up to 92% of the channel before the period has grown, and the voters' probe trains
  add up to 42%, because the idle stall has few samples. The offered load is 110 to 140% for a second, and the backlog takes another second or two.
- **Tests.** `four_tills_carry_busy_customers_on_every_seed` allows 2 s on up to 160 seeds, and is expected to fail. `four_tills_carry_the_purchases_of_a_few_busy_customers` requires that of seeds 1 to 3.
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

So the trains are not the main cause. A period that follows a surge sooner was not tried.
