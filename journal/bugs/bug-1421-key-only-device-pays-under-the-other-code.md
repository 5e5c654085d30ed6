# Bug 1421: a device with only the key paid an id again under the stall's other kind of code

- **Found by** the author of the fix of [bug 1180](bug-1180-id-paid-under-both-kinds-of-code.md), a model, by argument. No release had it.
- **Symptom.** One device paid an id with a `--with-ledger` code. Another with only the key and a second ticket repeated it with the `huddle-stall:` code, and paid again.
  The reverse order did so too.
- **Cause.** A stall does not relate a member's entry to a customer's request, and the second device had no record of the id.
- **Fix.** Before a device with an imported key signs a chosen id, it asks the stall whether its key has an account. If so, it shows the purchase's result if there is one, and
  otherwise withdraws it as `ambiguous_id`. A generated id costs nothing. With a `--with-ledger` code, such a device signs only once it is current, and refuses
  an id that the sales index shows as paid (`repeated_id`).
- **Rejected.** The device's key in every request would let the ledger refuse it, but costs each purchase 32 bytes and links the customer's tickets.
- **Tests.** `device_with_only_the_key_does_not_repeat_a_members_id_as_a_customer` and `device_with_only_the_key_does_not_repeat_a_customers_id_as_a_member`.
