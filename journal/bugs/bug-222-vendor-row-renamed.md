# Bug 222: a till renamed its vendor's payout

- **Found by** the proofs tester, a model.
- **Symptom.** The row of Tacos read `Burgers`, of kind `vendor`.
- **Cause.** The name was that of account 0, which a second join replaces.
- **Fix.** It is the stall's name, which the issuer signed.
- **Test.** `vendors_payout_keeps_the_signed_name_when_its_till_joins_again`.
