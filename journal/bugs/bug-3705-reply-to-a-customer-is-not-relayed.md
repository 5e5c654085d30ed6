# Bug 3705: a customer that the staff hear, but that does not hear them, could not pay

- **Found by** the measurements for [bug 3580](bug-3580-one-way-link-is-not-relayed.md), and by the radio tester, a model, on real processes.
- **Cause.** Its clock query arrived directly, so each reply took the direct link back. It signed nothing without a quorum's replies.
- **Fix.** A voter's reply to a customer's relayed query [takes a relay](../relayed-customers.md).
- **Test.** `customer_that_does_not_hear_the_staff_pays_on_every_medium`.
