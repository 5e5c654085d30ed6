# Bug 3420: the device simulation stopped waiting for a group that then recovered

- **Found by** seed 400000264, as a stall that did not dissolve. The fault was in the oracle, and the product was right.
- **Sequence.** Of four staff, one continues with only its key, and one restores a backup that lacks no event. The oracle counted two lost stores, took the stall as stopped, and
  ended the healing at once. The backup was verified, so the stall recovered a second later and ordered a late sale. The staff had looked for late sales before that, and each
  `dissolve` then failed with `late_sale_undisplayed`, as it should.
- **Cause.** The count of lost stores alone exempted a group. It also hid every group beyond that count which hung without a notice, or recovered wrongly.
- **Fix.** A group is stopped only if the faults exceed the limits of a renewal **and** a device says so. [Oracle exemptions](../oracle-exemptions.md) has the whole change.
- **Test.** `healing_waits_for_a_group_beyond_the_loss_limit_that_reports_no_stop`.
