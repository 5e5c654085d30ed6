# Bug 2201: an altered ticket was paid and reissued

- **Found by** the guards tester, a model, in release 0.5.0.
- **Symptom.** A cashier changed two tickets of 20.00 to 5,000.00 in the gate's journal. The final batch paid 10,000.00, and `reissue` signed one.
- **Cause.** Readers of ticket lists compared only the field `issuer`. A text's checksum needs no secret.
- **Fix.** `settle`, `payout` and `reissue` share one reader, which verifies each ticket and its revocation, and names the first row that fails. Nothing signs the link between a replacement and a genuine revocation.
- **Test.** `altered_ticket_or_revocation_is_neither_paid_nor_reissued`.
- **Cost.** `settle` with 60,000 tickets takes 4.4 to 4.5 s of CPU time instead of 1.3 s (three runs each, on a loaded machine).
