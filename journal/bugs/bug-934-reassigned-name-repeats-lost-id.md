# Bug 934: a lost id paid again after its payee's name had passed to another account (open)

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** `pay Ben 5 --id rent` applied. Ben joined again as "Ben Smith", another Ben joined, and the payer restored an older backup. The same command then paid the new Ben.
  The manual promised that it never pays twice.
- **Cause.** The command resolves the name to a key, and the tag covers that key. With the store lost, the id with another payee is a new submission.
- **Mitigation.** The manual tells scripts to pass an `@id` or a key. An intact store answers `submission_id_conflict`.
- **Possible fix.** The command could look up the id with each other account as the payee before it submits. That does not scale to splits. A tag of the id alone
  would cover all requests, but changes the format.
- **Test.** `a_lost_id_does_not_pay_the_next_holder_of_its_payees_name`, expected to fail.
