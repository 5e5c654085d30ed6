# Bug 3335: two collectors displaced each other's offers

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** Two concurrent runs of `collect` save every statement, and exit with 3 because of unfinished devices that do not exist.
- **Cause.** A device kept four sessions, and evicted an unpolled one first. Earlier runs left one entry free, so each hello evicted the other collector's offer, and each new offer counted as a device.
- **Fix.** Unpolled sessions have a limit of their own, of eight.
- **Test.** `two_new_collectors_keep_their_offers`, which failed before the fix.
