# Bug 2227: `collect` failed after it had collected a restarted device

- **Found by** the tester of suspected faults, a model, on real processes.
- **Symptom.** Exit status 3 with "1 device(s) did not finish", although the only device was collected.
- **Cause.** The collector counted sessions.
- **Fix.** Its first call asks for a token that is stable across restarts. The token is a hashed signature, because with a public key a stranger could claim to be a device that has left range. A device of 0.5.0 is still counted by its session.
- **Cost.** One round trip per device.
- **Test.** `device_that_restarts_during_its_transfer_counts_once`.
