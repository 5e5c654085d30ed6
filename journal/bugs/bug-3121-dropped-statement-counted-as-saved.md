# Bug 3121: a statement that the collector had dropped counted as saved

- **Found by** reading the code.
- **Symptom.** After a collector had fetched a statement and not saved it, as it does with one that is too large or does not verify, the till deleted its only copy of the sales.
- **Cause.** The device took the end of the collector's visit for a confirmation.
- **Fix.** The last request, `ConfirmSaved`, names the statements that were written. A device on 0.5.0 answers it with a failure, which the collector ignores.
- **Test.** `statement_that_the_collector_has_not_saved_does_not_allow_a_deletion`, against a real node.
- **Cost.** A collection by release 0.5.0 lets no staff delete a stall.
