# Bug 1475: a payout without the earlier receipts paid their sales twice

- **Found by** the failover and payout tester, a model, on real processes.
- **Sequence.** A till is lost. The first batch pays its vendor 7.00, of which 6.00 rests on a customer's receipts. The final payout has `--lost-stall`, and lacks those receipts.
- **Symptom.** It exited with 0, showed the vendor as overpaid, and paid the 6.00 to the ticket too: 206.00 in all for tickets of 200.00. The guide promises that inputs which lack earlier sales are refused.
- **Cause.** A batch recorded only each group's log length, which a receipt does not raise.
- **Fix.** It records the receipts too.
- **Test.** `omitted_receipt_is_refused`.
