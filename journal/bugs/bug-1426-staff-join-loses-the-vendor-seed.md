# Bug 1426: a crash during a staff join lost the vendor's seed

- **Found by** the device simulation, seed 1450046 at `ec8eaa0e`.
- **Symptom.** The device followed the stall as staff, and never opened a failover stall.
- **Cause**, inferred from the trace and the code. The join installed the store, and saved the seed in a later commit.
- **Fix.** The new store holds the seed before it is installed.
- **Test.** None is directed. The added commit changes that seed's run, so its passing proves little.
