# Bug 1426: a crash during a staff join lost the vendor's seed

- **Found by** the device simulation, seed 1450046 at `ec8eaa0e`.
- **Symptom.** The device followed the stall as staff, and never opened a failover stall.
- **Cause.** The join installed the store, and saved the seed in a later commit.
- **Fix.** The new store holds the seed before it is installed.
- **Test.** `staff_device_that_crashes_at_any_sync_of_its_join_opens_a_failover_stall`. Without the fix, the crash at the eleventh sync fails it.
