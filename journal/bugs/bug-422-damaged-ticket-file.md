# Bug 422: a damaged ticket file kept a node from starting

- **Found by** the leads tester, a model.
- **Symptom.** One flipped bit in a till's personal ticket file stopped its stall.
- **Cause.** `Node::open` failed with the file.
- **Fix.** The node starts without tickets, leaves both files as they are, and answers `tickets_unavailable` with the reason.
- **Test.** `damaged_file_makes_only_the_tickets_unavailable_and_is_kept` in `huddle-node/src/ticket_file/tests.rs`.
