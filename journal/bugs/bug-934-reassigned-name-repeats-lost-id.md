# Bug 934: a lost id paid again after its payee's name had passed to another account

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** `pay Ben 5 --id rent` applied. Ben joined again as "Ben Smith", another Ben joined, and the payer restored an older backup. The same command then paid the new Ben.
- **Cause.** The command resolves the name to a key, and the tag covered that key. With the store lost, the id with another payee was a new submission.
- **Fix.** The tag omits the accounts, and the entry's own are compared with the request's. Other accounts give `submission_id_conflict`, as on an intact store.
  A request that was stored before the history arrived fails with that reason. It gets no `Void`, which would give the tag a second result.
- **Rejected.** A lookup with each other account as the payee does not scale to splits. A tag of the id alone cannot tell a refund's repetition from a conflict.
  A tag of the name pays twice if the repetition passes the key.
- **Tests.** `a_lost_id_does_not_pay_the_next_holder_of_its_payees_name` and `lost_id_with_another_account_is_a_conflict_and_with_the_same_one_a_repetition`.
