# Bug 2932: staff on 0.5.0 were reported as not having answered

- **Found by** the tester of the later fixes to settlement, a model, on real processes.
- **Symptom.** `reissue` and `payout --final` suggested only `--lost-device`, although an upgrade is the remedy.
- **Cause.** Their statements lack the countersignature, and the message did not tell that from no statement.
- **Fix.** `StaleSource::outdated_devices` has those devices, and the message names the upgrade. `collect` warns of each such statement.
- **Test.** `staff_whose_answers_lack_the_countersignature_are_told_to_upgrade`.
- **Cost.** None.
