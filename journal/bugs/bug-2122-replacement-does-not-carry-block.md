# Bug 2122: a replacement ticket did not carry its block to a stall that the device had just paid

- **Found by** the stall tester, a model.
- **Symptom.** The lost ticket still paid at a stall at which its replacement had paid.
- **Cause.** An exchange took the device's revocations only when it started.
- **Fix.** Each signed request adds the revocations that the exchange lacks.
- **Cost.** None measured.
- **Test.** `replacement_carries_its_block_to_a_stall_that_the_device_has_just_paid`.
