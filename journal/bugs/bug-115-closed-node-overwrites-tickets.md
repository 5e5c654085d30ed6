# Bug 115: a stopped node's handle overwrote the ticket file

- **Found by** the clients tester, a model.
- **Symptom.** After a stop and a new start, `addTicket` on the old handle erased the ticket that the new node had stored.
- **Cause.** Closing released the directory's lock, but the handle kept its list of tickets and wrote it back whole.
- **Fix.** Closing also closes the ticket file, which then refuses with `tickets_unavailable`.
- **Test.** `closed_node_does_not_overwrite_the_ticket_file`.
