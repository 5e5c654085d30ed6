# Bug 437: on unicast, a sleeping member discarded a new code's addresses

- **Found by** the clients tester, a model.
- **Symptom.** A customer slept while both IPv6 addresses changed, and its purchase with a new code lapsed.
- **Cause.** Addresses reached the transport only while the engine's radio was on.
- **Fix.** In every other phase the transport writes them to its cache, and sends nothing.
- **Test.** `sleeping_member_keeps_the_addresses_of_a_new_invite`, with and without a restart.
