# Bug 3668 (open): a forward clock step and a restart unlink a retry

- **Found as** the limit of the fix of [bug 3602](bug-3602-restart-unlinks-a-retry.md).
- **Symptom.** A customer leaves a paid, unanswered purchase, sets its clock forward by 11 minutes, retries out of range and restarts. The failover stall charges the retry too,
  and neither staff, the customer nor `settle` reports a duplicate.
- **Cause.** Monotonic times are not stored. After the restart only the two wall-clock times remain, and they are further apart than the retry window of ten minutes.
- **Tried.** The fixes of bugs 2857, 3303 and 3602 cover a step without a restart, and a step backward. A time that precedes the first purchase reveals a step.
  A later time does not: the stored records equal those of a new order after 11 real minutes, which must be paid.
- **Options not built.** A wider window refuses new orders as `already_paid`, which was bug 3303. Storing the link when the retry is submitted would cover this order of events,
  but changes the stored record, and the protocol was frozen. If the restart precedes the retry, the device's clocks cannot tell the cases apart.
- **Test.** `retry_that_waits_across_a_restart_is_reported_after_the_clock_was_set_forward` in `scenarios/orders.rs` of the device simulation is expected to fail.
