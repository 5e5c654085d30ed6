# Bug 220: `settle --vendors` paid an impostor

- **Found by** the proofs and stalls testers, both models.
- **Symptom.** A self-founded stall was paid if no vendor's statement was in the same run.
- **Cause.** Only collected statements and `--stalls` turned the registration check on.
- **Fix.** A listed vendor does too.
- **Test.** `impostor_is_withheld_without_any_vendors_statement`.
