# Bug 221: a receipt with a stale statement verified

- **Found by** the proofs tester, a model.
- **Symptom.** A receipt of 40.00 verified, and `settle` omitted it with status 0.
- **Cause.** The record and the statement were checked against separate chains.
- **Fix.** Both must end at the same checkpoint, as in every exported receipt.
- **Test.** `receipt_is_refused_with_a_statement_that_precedes_its_record`.
