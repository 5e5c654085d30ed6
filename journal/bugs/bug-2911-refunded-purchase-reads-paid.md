# Bug 2911: a refunded purchase counts as `already_paid`

- **Found by** the tester of the fixes to retries, a model, on real processes. It is open, with no test, and no fix has been tried.
- **Steps.** A purchase is left, shown as paid, and wholly refunded. The next of that amount is withdrawn. 0.5.0 sells.
- **Cause,** by reading. `withdraw_late_retry` reads the stored refunds before any refresh.
- **Proposed fix.** Refresh the refunds first.
