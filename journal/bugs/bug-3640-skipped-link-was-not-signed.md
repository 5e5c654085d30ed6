# Bug 3640: a member with room did not sign a rejected link that it had skipped

- **Found by** the client tester, a model, on real processes.
- **Symptom.** Ben was the only awake voter, had 256 expenses and continued the kitty. Ann woke, caught up by a checkpoint and dissolved it. Her sum was final without the continuation.
- **Cause.** A node looked for rejected links only in the records that it executed itself.
- **Fix.** It [searches the fetched records too](../rejected-links.md), and then signs the link.
- **Test.** `member_with_room_signs_a_rejected_link_that_it_has_skipped`.
