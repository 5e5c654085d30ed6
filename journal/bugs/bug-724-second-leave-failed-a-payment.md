# Bug 724: a second `leave` failed an accepted payment

- **Found by** the core tester, a model.
- **Symptom.** Out of range, a member ran `leave`, `join`, `pay` and `leave`. The payment failed as `not_member`.
- **Cause.** The second `leave` dropped the stored join, although the payment waited for it behind the signed first `Leave`.
- **Fix.** The join stays while a request waits for it.
- **Test.** `second_leave_follows_the_payment_after_a_join`.
