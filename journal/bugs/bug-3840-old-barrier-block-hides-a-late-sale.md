# Bug 3840 (open): an old block of a standby's barrier hides a late sale

- **Found by** the last promise tester, a model, on real processes. Release 0.5.0 fails too.
- **Symptom.** A standby restarts in an idle stall, and is out of range for 45 s between sending its barrier and receiving that block. It then does not mark a late sale of its price code.
- **Cause.** `update_clock_estimate` discards `loaded_reference` at that block, although the block is old. The estimate of the group's clock then lags.
  This is the cost of the fix of [bug 3801](bug-3801-stored-estimate-stays-ahead.md).
- **Option not tried.** Keep `loaded_reference`, capped by `limit_by_block` at the time at which the barrier was signed. The protocol was frozen.
- **Test.** `standby_that_receives_the_block_of_its_barrier_after_an_outage_marks_a_late_sale` in `scenarios/late_sales.rs` of the device simulation is expected to fail.
