# Bug 2142: a slow sync hid a late sale

- **Found by** the tester of the disks, a model.
- **Symptom.** A sale that a sync of 20 s delayed was shown as timely.
- **Cause.** Sales were judged only at the start of their commit.
- **Fix.** They are judged again at its end, before clients see them.
- **Test.** `sale_is_late_exactly_if_its_sync_outlasts_its_deadline` in `scenarios/late_sales.rs` of the device simulation.
