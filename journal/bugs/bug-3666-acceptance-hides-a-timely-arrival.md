# Bug 3666: an accepted sale no longer showed that it had arrived in time

- **Found by** the device simulation, in seed 540006799.
- **Cause.** The acceptance replaced the state from which `is_interrupted` was derived, so the sale read like a late one.
- **Fix.** A row keeps that fact.
- **Test.** `sale_whose_display_a_crash_interrupts_is_marked_as_such_only_if_it_was_stored_in_time`.
