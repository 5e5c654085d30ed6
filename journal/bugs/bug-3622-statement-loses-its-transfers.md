# Bug 3622: a statement without the list of transfers replaced one that had it

- **Found by** the operator's tools tester, a model, on real processes.
- **Symptom.** A device with release 0.5.0 saved the same closed log to the same path. The only list was gone, and members' balances stayed reserved.
- **Cause.** The comparison of the two files ignored the list.
- **Fix.** The replaced file is kept beside the new one, also by `collect`.
- **Test.** `statement_with_transfers_that_the_new_one_lacks_is_kept`.
- **Cost.** One more file.
