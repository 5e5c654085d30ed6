# Bug 261: a failed id executed after a move of the store and a wipe

- **Found by** the tester of the money fixes, a model; no release had it in this form.
- **Symptom.** As in bug 133: a request that read `failed` executed when it was repeated.
- **Cause.** Two fixes crossed. One copies a store's failures to the state directory, and the other added `Outcome::FailedAtLength`, which the copy's `if let` skipped.
- **Fix.** Commit 30c2345 matches every variant, so a new one fails to compile.
- **Test.** `failed_id_does_not_execute_after_a_move_of_the_store_and_a_wipe`.
