# Bug 213: a device spent both a ticket and its replacement

- **Found by** the wallet tester, a model.
- **Symptom.** A ticket of 40.00 bought 60.00.
- **Cause.** The device passed the issuer's order on to stalls, and did not apply it to its own tickets.
- **Fix.** An order with a valid signature, from a replacement or a group's log, marks the ticket `is_blocked` in the counter. A
  group's state alone does not, because a sole till can sign any state.
- **Test.** `replaced_ticket_has_no_value_in_either_order_and_after_a_restore` in `huddle-node/src/ticket_file/tests.rs`.
- **Wallet.** A blocked ticket says so and cannot be chosen (`funds.test.js`).
