# Bug 1175: busy full customers exceed a p99 of 2 s on some seeds

- **Found by** `four_tills_carry_the_purchases_of_a_few_busy_customers`, when other changes redrew its seeded run. **Still open.** `four_tills_carry_busy_customers_on_further_seeds` is expected to fail; seed 9 has 2.2 s.
- **Symptom.** Sixteen full customers send 100 purchases/s to four tills. All apply, with a median of 0.5 s.
- **Cause.** Not traced. It is probably what remained of [bug 960](bug-960-queued-retries-delay-a-customer.md).

| Build | p99 on seeds 1 to 12, simulated | Median p99 | Over 2 s |
| --- | --- | --- | --- |
| Release 0.5.0 | 0.9 to 2.2 s | 1.2 s | Seed 12 |
| `5d40f260` | 0.9 to 2.6 s | 1.1 s | Seeds 1, 9 and 11 |
