# Bug 1212: a top-up's balance ignored the key's other device

- **Found by** the author of the customer's device, a model, by argument. No release had it.
- **Symptom.** Two devices of one key redeemed one top-up. Each kept showing what the other had spent as spendable, and its purchases were rejected.
- **Cause.** A device stored only the stall's first report of other devices' draws.
- **Fix.** Each refresh asks for every top-up, and so does a `draw_overlap` or `insufficient_funds` on one. A report raises the stored sum of others' draws.
  It lowers that sum only once the device has read its own sales' refunds and has nothing unanswered, so that no refund counts twice.
- **Test.** `two_devices_of_one_key_show_what_is_left_of_their_top_up`.
