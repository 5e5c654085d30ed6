# Bug 3183: bursts that were seconds apart passed for an access point

- **Found by** `idle_group_with_over_512_active_accounts_archives_some_for_a_revival`, which sends a burst of requests every 8 s.
- **Symptom.** A sole voter's period was twice what its turns demanded, 116 ms. The test's joins then outlasted the interval of periodic checkpoints.
- **Cause.** The detector of beacons accepted any interval, and kept the schedule for at least eight of them. Since the fix of bug 2505, a schedule doubles the period.
- **Fix.** An interval above 2 s gives no schedule.
- **Tests.** That one, and `periodic_bursts_that_are_seconds_apart_give_no_schedule`.
- **Cost.** An access point that holds broadcasts for over 2 s is not detected. A timer with a shorter interval still passes for one.
