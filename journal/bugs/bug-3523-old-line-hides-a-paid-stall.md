# Bug 3523: a line of release 0.5.0 hid which stall a batch had paid

- **Found by** the tester of the fixes to stalls and payouts, a model, on real processes. No release had it.
- **Symptom.** A founder had two stalls, one of them paid by release 0.5.0. It spent the other's paid takings, and the batches paid 60.00 of 40.00.
- **Cause.** The old payment was set against the first stall by id, so the next one appeared in the wrong line. An advance counted from the last payment in the stall's own line.
- **Fix.** A founder's lines offset each other, so a batch that pays any of them has paid all. An advance counts from that batch, and against all of those lines.
- **Test.** `advance_is_found_whichever_stall_the_payment_of_release_0_5_offsets`.
- **Cost.** None.
