# Bug 2890: a restored author's leave dropped the expenses that it had got back

- **Found by** the membership tester, a model, on real processes.
- **Symptom.** Ann restored a backup, got three pending expenses back from Ben, and left. One to three of them never counted.
- **Cause.** The `Leave` did not wait for the entries that the store had yet to sign again (bug 2600).
- **Fix.** It waits for them, unless no voter holds the account's history.
- **Test.** `restored_author_signs_its_exchanged_expenses_again_before_it_leaves`. Expected to fail: `restored_author_that_leaves_at_once_keeps_the_expenses_that_a_neighbor_holds`.
- **Open** if the store asks to leave within about 3 s of its restore. A restore that meets the quorum as soon, without a leave, was not tested. Presumably it has not got the entries back when it takes their nonces.
