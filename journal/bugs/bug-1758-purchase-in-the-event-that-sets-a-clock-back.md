# Bug 1758: a purchase lapsed at once after the till's clock was set back

- **Found by** `purchase_applies_after_the_wall_clock_of_the_only_till_jumps`, after a change of timing.
- **Symptom.** A purchase is rejected as `lapsed` within 60 ms. Nothing is paid.
- **Cause.** It shared the first event of the new clock, which the ledger reads with the old offset.
- **Fix.** That event holds only the request for a checkpoint.
- **Test.** That test, which depends on the phase of the turns.
