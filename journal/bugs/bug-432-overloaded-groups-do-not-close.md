# Bug 432: on overloaded machines some groups never closed

- **Found by** the [site runs](../site-shards.md) of release 0.1.
- **Symptom.** Up to 4 of 30 groups, 3 of 107, and 698 of 2,000 did not close. In the last run 195 of 240 machines were overloaded.
- **Causes.** In the one group that was traced, a lagging voter started a catch-up every 2 s, and each postponed its requests.
  The gossip period and silence reports [kept the cores saturated](../cpu-shortage.md). The other groups' causes are unknown.
- **Fix.** Those causes were fixed by release 0.2.0, with which all 30 groups of one overloaded run closed. The two larger runs
  need a cluster, and were not repeated.
- **Tests.** `voters_that_are_short_of_cpu_slow_the_group_in_proportion_until_they_recover` and
  `a_group_with_irregular_turns_falls_idle_between_payments`.

## Attempts to reproduce it with 0.3.0

`festival.toml` ran with `ramp_s=90`, `formation_s=40` and `duration_s=150` on two cores that other jobs also used. The groups of 0.1 had failed at 32 to 53 nodes per core.

| Seed | Nodes per core | Run-queue time per CPU time | Groups closed | Violations |
| --- | --- | --- | --- | --- |
| 1, with no peak group and 0.3 transfers/s | 120 | 145 | 8 of 8 | 0 |
| 2 | 158 | 139 | 8 of 8 | 0 |
| 3 | 223 | 188 | 10 of 14 | 0 |

The overload of the third run lasted until its end. Its four open groups, of 41, 50, 65 and 80 members, were restarted on their data one at a time, with all cores. Every member
then showed `dissolved` after 3, 12, 19 and 248 s; the last group started with 6,234 pending submissions. The traced group of 0.1 had stayed stuck after such a restart.
So a group still needs CPU time to close, but none was left in a state that it could not leave.
