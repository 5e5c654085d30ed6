# Bug 2741: spent takings that the totals could not attribute were paid twice

- **Found by** reasoning about the fix of 2644, of which it is the rest.
- **Symptom.** After a batch had paid a stall without a vendor identity, its founder paid 5.00 of top-up takings to one member, and a customer paid 5.00 to another. The final batch paid both.
- **Cause.** A state holds totals, which are the same if the two recipients are exchanged.
- **Fix.** A statement [lists the transfers](../founder-transfers.md), and the recipients bear the founder's advance. The first fix caused 3200.
- **Test.** `spent_takings_are_paid_once_although_members_have_paid_each_other`.
- **Cost.** If no file has the whole list, what the totals cannot attribute is still paid and reported as the founder's overpayment.
