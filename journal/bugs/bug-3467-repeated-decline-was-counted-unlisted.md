# Bug 3467: a repeated decline was counted without being listed

- **Found by** the device simulation, seed 510041231 at the time.
- **Symptom.** A provisional sum of two groups counted a pending withdrawal, and had no provisional entry.
- **Cause.** A sum of several groups hid every repeated cancellation, on the assumption that it had the group of the original.
- **Fix.** It hides one only if another summed group has that cancellation.
- **Test.** `repeated_decline_is_listed_unless_the_sum_has_its_original`.
