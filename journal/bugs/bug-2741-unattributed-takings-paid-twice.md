# Bug 2741: spent takings that the totals could not attribute were paid twice

- **Found by** reasoning about the fix of 2644, of which it is the rest.
- **Symptom.** After a batch had paid a stall without a vendor identity, its founder paid 5.00 of top-up takings to one member, and a customer paid 5.00 to another. The final batch paid both.
- **Cause.** A state holds totals, which are the same if the two recipients are exchanged.
- **Fix.** A statement [lists the transfers](../founder-transfers.md), and the recipients bear the founder's advance. The first fix caused 3200. Without the list (release 0.5.0, a gap in the log, over 4,096 transfers) it was still paid twice. Such value is now [reserved](../founder-transfers.md#without-the-list) and named.
- **Test.** `spent_takings_are_paid_once_although_members_have_paid_each_other`, `spent_takings_are_reserved_until_a_statement_lists_the_transfers`, and the random tests of `takings_model.rs`.
- **Cost.** Without the list, each member that has ever received a payment or a refund waits for up to that much, until a statement with the list or the operator decides.
