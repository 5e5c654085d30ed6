# Bug 3562: a sleeper's leave or dissolution overtook its link

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** Ben slept in the old kitty, continued it, and later left or dissolved it. The others' partial sum was final.
- **Cause.** A sleeping node signs nothing. The device derived the link again up to a second after the wake, and the `Leave` came first.
- **Fix.** A node that cannot sign a link [remembers it](../shown-entries.md) durably, and signs it before any request.
- **Test.** `link_of_a_member_that_continues_while_asleep_precedes_its_leave_or_dissolution`.
