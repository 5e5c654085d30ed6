# A replaced device vouched in a renewal

Found by the ordering tester, a model. A member moved, paid, and went back to the first device. The other member restored a backup from before the move, and their renewal reversed the payment.

**Cause.** A counter vouches only for its own device, so the first device counted as intact.

**Fix.** The counter holds the head of the log at the device's last event, and a voter refuses a renewal whose log lacks it. `huddle retire-device` makes the old device give up its ids, which covers a restored member on a new device.

Without that step no automatic fix exists. The two devices then hold the same bytes as when the first was only switched off and the second member moved, and that case must recover.

**Test.** `restored_member_refuses_a_renewal_with_an_old_device_that_lacks_what_its_counter_holds`, and the two tests after it. The last compares those bytes.

**Costs and dropped attempts.** The group stops with `too_few_intact_voters`. Comparing lengths alone would refuse valid renewals, because a lost store may have decided entries beyond the cut. Asking the user before any restarted voter vouches would end automatic recovery after a power loss.

**Still open.** The operator tester, a model, read the argument above and rejected it: equal bytes rule out only an automatic decision. Two fixes are untried.
The node could ask its user only when a renewal depends on it and includes a member restored on a new device.

**Backups of 0.1.0 that a whole quorum restores** still approve each other, and reverse what followed them. They are the bytes of an ordinary upgrade, so only a user can tell.
An attempt counted an approval as that of an intact voter only once its own store was confirmed. It worked, also on four real processes. But every group of 0.1.0 then waited
until `n - q + 1` voters had run `huddle confirm-upgrade`, and the reproduction of bug 105 requires an ordinary upgrade to continue by itself. So it was undone, and this case stays a
stated limit. `version_2_backups_of_a_whole_quorum_do_not_approve_each_other` is expected to fail.
