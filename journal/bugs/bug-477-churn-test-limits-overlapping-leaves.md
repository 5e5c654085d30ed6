# Bug 477: the churn test failed whenever three leaves overlapped

- **Found by** `churn_keeps_its_rates_and_the_size_of_the_group`, on seed 2: "3 members are leaving".
- **Cause.** The test was wrong. Three members gave notice within 5.2 s, and each left 10.1 to 10.6 s later. That is the usual
  handover in a small roster if a newcomer fetches from the leaver. Notices arrive at random times, so nothing bounds the overlap.
- **No regression.** At `cdc6b28`, where the test passed, 4 of seeds 1 to 16 break the same assertion. A run's mean leave took 5.8 to
  7.5 s there, and takes 5.7 to 7.4 s on the test's four seeds now.
- **Fix.** The limit of 12 members counts a leaver only from 10 s after its notice. The old limit also caught slow leaves, so the test now
  requires a mean below 8 s. The seeds, the workload and the limit of 30 s per leave are unchanged.

## The bounds on one run

Version 5 drew the runs again, and seed 1 had 57 joins and departures against a bound of 25 to 54. The driver draws that count from a Poisson
distribution with mean 40, so one of four runs breaks the bound after about one protocol change in twelve. Seeds 1 to 8 gave 57, 39, 43, 33, 55, 38, 35 and 35.
The test now bounds only the mean, over eight runs and to 20% where it was 25% over four.
