# Bug 432: on overloaded machines some groups never closed

- **Found by** the [site runs](site-shards.md) of release 0.1. **Not shown to be fixed.**
- **Symptom.** Up to 4 of 30 groups, 3 of 107, and 698 of 2,000 did not close. In the last run 195 of 240 machines were overloaded.
- **Causes.** In the one group that was traced, a lagging voter started a catch-up every 2 s, and each postponed its requests.
  The gossip period and silence reports [kept the cores saturated](cpu-shortage.md). The other groups' causes are unknown.
- **Fix.** Those causes were fixed by release 0.2.0, with which all 30 groups of one overloaded run closed. The two larger runs
  need a cluster, and were not repeated.
- **Tests.** `voters_that_are_short_of_cpu_slow_the_group_in_proportion_until_they_recover` and
  `a_group_with_irregular_turns_falls_idle_between_payments` pass. There is no expected failure, because no known run on one machine shows the bug.
