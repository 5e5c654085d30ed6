# Bug 876: an old device dropped its leave without a notice

- **Found by** the device simulation, in 1 of 5,000 seeds.
- **Symptom.** A member left and joined again on a new device, then returned to the old one and asked to leave. The account stayed open, and the status said nothing.
- **Cause.** The old device replayed the other's `Leave`, which equals its own, and ended its request at the `Join` that followed.
- **Fix.** It cannot tell which request is later, so the leave still ends, and `withdrawn_request` now names it.
- **Test.** `old_device_reports_a_leave_that_the_rejoin_of_its_replacement_supersedes`, which failed before.
