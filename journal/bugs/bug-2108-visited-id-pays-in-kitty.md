# Bug 2108: an id that was paid at a visited stall paid again in a kitty

- **Found by** the tester of the interfaces, a model.
- **Symptom.** `pay --id` without `--group` paid again after the device had joined a kitty.
- **Cause.** `find_deleted_submission` read no visit.
- **Fix.** It reads them.
- **Test.** `id_that_a_visited_stall_has_paid_is_known_to_every_other_group` in `scenarios/purchases.rs` of the device simulation.
