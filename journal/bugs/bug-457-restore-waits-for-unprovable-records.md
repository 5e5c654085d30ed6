# Bug 457: a restored member stayed in `catching_up` for good

- **Found by** a tester of the fixes, a model.
- **Symptom.** A part of the log was on no node. The other voter held three records next to it, and the restored member waited for those.
- **Cause.** A `GapReply` listed records whose Merkle nodes were lost with that part, so that no page could prove them.
- **Fix.** It lists only ranges from which the store can build a page.
- **Test.** `wait_for_a_restored_log_ends_if_no_voter_can_prove_its_records`.
