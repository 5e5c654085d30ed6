# Bug 1421: a device with only the key paid an id again under the stall's other kind of code

- **Found by** the author of the fix of [bug 1180](bug-1180-id-paid-under-both-kinds-of-code.md), a model, by argument. No release had it.
- **Symptom.** One device paid an id with a `--with-ledger` code. Another with only the key and a second ticket repeated it with the `huddle-stall:` code, and paid again.
- **Cause.** A stall does not relate a member's entry to a customer's request, and the second device had no record of the id.
- **Fix.** Before a device with an imported key signs a chosen id, it asks the stall whether its key has an account. If so, it shows the purchase's result if there is one, and
  otherwise withdraws it as `ambiguous_id`. A generated id costs nothing.
- **Rejected.** The device's key in every request would let the ledger refuse it, but costs each purchase 32 bytes and links the customer's tickets.
- **Test.** `device_with_only_the_key_does_not_repeat_a_members_id_as_a_customer`.
