# Bug 2740: a replacement was paid a leftover that a final batch had paid

- **Found by** reading the code, as a lead of two testers, both models, in release 0.5.0.
- **Symptom.** After a final batch and a `reissue`, the next final batch paid 140.00 in all for tickets of 100.00.
- **Cause.** The journal summed payments per ticket, and `reissue` does not read it.
- **Fix.** Payments count against all tickets that descend from one sale.
- **Test.** `leftover_that_a_final_batch_has_paid_is_not_paid_to_a_later_replacement`.
- **Cost.** Such a replacement can still pay at a stall that is open.
