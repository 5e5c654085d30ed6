# Bug 2206: former staff that became customers needed no answer

- **Found by** the guards tester, a model, in release 0.5.0.
- **Symptom.** A device left, sold 30.00 at its own stall, and bought at the first one with a ledger. The final batch returned the 30.00 too.
- **Cause.** The list of staff read each account's present role, which a join overwrites.
- **Fix.** It reads the ledger's hosts and former hosts, which also covers archived accounts. Such a device can sign the challenge with `huddle statement`.
- **Test.** `former_staff_must_answer_after_it_rejoins_as_a_customer`, `former_staff_that_has_rejoined_as_a_customer_can_answer`.
- **Cost.** A state holds only the latest 80 former hosts. The collector does not ask a device that is only a customer.
