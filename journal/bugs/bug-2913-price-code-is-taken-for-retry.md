# Bug 2913: a new price code is taken for a retry

- **Found by** the tester of the fixes to retries, a model, on real processes. It is open, with no test, and no fix has been tried.
- **Steps.** A left purchase of 6.00 is shown as paid. After another purchase, a price code of 6.00 is withdrawn. 0.5.0 sells.
- **Cause,** by reading. `withdraw_late_retry` ignores the memo and later purchases.
- **Proposed fix.** Let the client name the retried id, which also removes bugs 2911 and 2912.
