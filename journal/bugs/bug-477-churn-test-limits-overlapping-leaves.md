# Bug 477: the churn test failed whenever three leaves overlapped

- **Found by** `churn_keeps_its_rates_and_the_size_of_the_group`, on seed 2: "3 members are leaving".
- **Cause.** The test was wrong. Three members gave notice within 5.2 s, and each left 10.1 to 10.6 s later. That is the usual
  handover in a small roster if a newcomer fetches from the leaver. Notices arrive at random times, so nothing bounds the overlap.
- **No regression.** At `cdc6b28`, where the test passed, 4 of seeds 1 to 16 break the same assertion. A run's mean leave took 5.8 to
  7.5 s there, and takes 5.7 to 7.4 s on the test's four seeds now.
- **Fix.** The limit of 12 members counts a leaver only from 10 s after its notice. The old limit also caught slow leaves, so the test now
  requires a mean below 8 s. The seeds, the workload and the limit of 30 s per leave are unchanged.
