# Bug 2649: a receipt that staff saved did not settle its sale

- **Found by** the operator's tools tester, a model, in release 0.5.0.
- **Symptom.** `verify` showed 30.00, and `settle` owed 0.00.
- **Cause.** Only the receipt's statement was kept, and its record is the signed request.
- **Fix.** The request is verified and added. A grant that it omits comes from `--tickets` or `--top-ups`.
- **Test.** `receipt_that_staff_save_settles_its_sale`.
- **Cost.** None.
