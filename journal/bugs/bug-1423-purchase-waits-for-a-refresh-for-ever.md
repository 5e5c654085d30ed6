# Bug 1423: a purchase waited for a refresh without end

- **Found by** the device simulation, seed 1420166 at `094ca52e`. No release had it.
- **Symptom.** `pay_code` did not return while its stall was out of range.
- **Cause.** The call waited until the exchange's refresh ended or was 3 s old, with one timer. Another refresh moved that time past the timer.
- **Fix.** The call has its own deadline.
- **Test.** `wait_for_refunds_ends_although_a_wake_restarts_the_refresh`.
