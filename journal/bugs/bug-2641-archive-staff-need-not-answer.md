# Bug 2641: an archive's staff needed no answer

- **Found by** the operator's tools tester, a model, in release 0.5.0.
- **Symptom.** The vendor got 19.00 of 55.00.
- **Cause.** No staff were listed before version 5, although they hold the vendor's secret.
- **Fix.** They are listed for every version.
- **Test.** `till_and_staff_of_an_archive_must_answer`.
- **Cost.** Staff that never upgrade need `--lost-device`.
