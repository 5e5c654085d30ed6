# Bug 1330: consecutive commits starved a voter's turn

- **Found by** `a_payer_keeps_up_with_many_submissions_per_sync`: 10 voters, 150 transfers/s and 400 ms per sync.
- **Symptom.** A present voter sent nothing for 6 s and was suspended. Its transfers took up to 13 s.
- **Cause.** Equal commit durations make the turns arrive in bursts. A voter that is out of phase takes them for an access point's beacons, and defers its frames
  to the window between two bursts. No frame leaves during a commit. Its commits ended outside that window, and each was followed at once by the next.
- **Fix.** A commit that is not urgent waits for the grant of the last turn's frames, as it does for an imminent turn, and with the same deadline.
- **Test.** `consecutive_commits_do_not_starve_a_turn_that_waits_for_its_grant`.

| Simulation, seeds 1 to 20 | Runs with a false suspension | Greatest latency |
| --- | --- | --- |
| `b916d4b0` | 6 | 8.6 s |
| `e876c9f7` | 10 | 13.1 s |
| With the fix | 0 | 4.7 s |

Which change between the first two rows raised the rate was not isolated.
