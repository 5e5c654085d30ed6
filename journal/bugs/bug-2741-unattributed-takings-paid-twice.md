# Bug 2741: spent takings that the totals cannot attribute are paid twice

- **Found by** reasoning about the fix of 2644, of which it is the rest. It is open.
- **Symptom.** After a batch has paid a stall without a vendor identity, its founder pays 5.00 of top-up takings to one member, and a customer pays 5.00 to another. The final batch pays both, and reports the founder as overpaid by 5.00.
- **Cause.** A state holds totals, which are the same if the two recipients are exchanged.
- **Attempts.** Deducting from any recipient made a bystander bear it (2810). Deferring such takings until the close is exact, but lowers honest stalls' nightly payments: see [settlement by obligation](../settlement-by-obligation.md).
- **Test.** `spent_takings_are_paid_once_although_members_have_paid_each_other` is expected to fail.
