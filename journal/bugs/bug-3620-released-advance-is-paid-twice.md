# Bug 3620: an advance that a doubtful balance covered was paid twice

- **Found by** the operator's tools tester, a model, on real processes.
- **Symptom.** Founder Tia paid 20.00 of paid takings to founder Uli, who paid 20.00 of his own to Mia. Tia's statement listed no transfers. The batches paid Mia too.
- **Cause.** Uli's balance covered his advance, although it could be Tia's. Only the members of a stall without a list had a reserve.
- **Fix.** [Attribution and reserves only grow](../founder-transfers.md#third-design-no-step-takes-anything-back), and a founder's possible deficit reaches its payees.
- **Test.** `late_lists_of_transfers_do_not_change_what_two_stalls_are_paid`.
- **Cost.** The payees of such a founder wait for the other stall's list too.
