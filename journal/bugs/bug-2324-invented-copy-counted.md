# Bug 2324: an invented copy passed the credit limit

- **Found by** the guard tester, a model, on real processes.
- **Symptom.** A copy of 1,000.00 counted in a kitty that continued nothing, and its sum was never final.
- **Cause.** Every copy counted, in any group.
- **Fix.** A node refuses a copy in a first group, and a client's link anywhere. No sum counts such a copy.
- **Test.** `copy_in_a_first_group_does_not_count`.
- **Cost.** A modified node can still keep a sum provisional with a false link, which names its sender.
