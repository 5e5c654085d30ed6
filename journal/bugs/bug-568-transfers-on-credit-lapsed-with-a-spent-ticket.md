# Bug 568: transfers on credit lapsed if the device held a spent ticket

- **Found by** a tester of the fix of bug 558, a model. No release has it.
- **Symptom.** In a kitty with an issuer and a credit limit, 50 of 250 transfers to one payee lapsed at 10 per second. Without the ticket, all applied.
- **Cause.** On a device with any accepted ticket, the fix of bug 558 let a transfer overlap only those that had draws. Transfers on credit have none,
  so one was signed per ordering delay.
- **Fix and cost.** Those of [bug 567](bug-567-steady-transfers-to-two-payees-lapsed.md).
- **Test.** `steady_transfers_on_credit_apply_on_a_device_with_a_spent_ticket`.
