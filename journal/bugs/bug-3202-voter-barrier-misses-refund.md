# Bug 3202: a voter's barrier missed the refund of its earlier purchase

- **Found by** the tester of the fixes to stalls and payouts, a model, on real processes. No release had it.
- **Symptom.** A customer had become one of four voters. After a final refund, a barrier returned the old balance, and `wake` did not return the value to its ticket.
- **Cause.** The fix of 2914 stopped every voter from waiting for an answer to its visit, although three others can give one.
- **First fix.** A voter's barrier asks the others. With fewer than four voters they are no quorum, so the value never returned.
- **Fix.** The device passes its visit's queries to its own engine, and that engine's answers back (`loopback.rs`). The receipt is an ordinary one, with the device's own share. Crediting the tickets from the store instead would have left no receipt for `ticket evidence`.
- **Test.** `barrier_of_one_of_four_voters_fetches_the_refund_of_its_purchase` and `sole_voter_gets_back_the_refunded_value_of_its_ticket_and_of_its_top_up`, on real processes.
- **Cost.** One lock per sent datagram. Without a quorum, such a device's barriers take 3 s, as any customer's do.
