# Bug 283: a form that was closed during its checks still paid

- **Found by** the clients tester, a model, as a lead from reading.
- **Symptom.** A form can wait several seconds for the history or the balance. After Close it still sent the payment, and a new form did not ask about it.
- **Cause.** Nothing read the dialog's state after the wait.
- **Fix.** `sendAttempt` sends nothing for a closed form. A request that was already sent continues.
- **Test.** `partial-views.test.js`: "a form that is closed during its checks sends nothing".
