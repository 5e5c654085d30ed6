# Bug 209: two copies on one device drew a ticket twice

- **Found by** the storage and platform testers, both models.
- **Symptom.** Two nodes with one state directory each paid 40.00 from a ticket of 50.00.
- **Cause.** Each signed from its memory, and the ticket counter had no lock.
- **Fix.** A node locks the key's tickets while it is open. The second node runs, with `tickets_unavailable`.
- **Test.** `second_copy_with_the_same_counter_has_no_tickets_while_the_first_is_open` in `huddle-node/src/ticket_file/tests.rs`.
