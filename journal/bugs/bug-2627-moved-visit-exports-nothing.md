# Bug 2627: on a new device, a visit's export was empty and current

- **Found by** the second tester of the clients, a model.
- **Symptom.** It replaced the full file.
- **Cause.** Only `submitted-entries` considered purchases of another device.
- **Fix.** The export fails with `log_unavailable`, and the history is not current. `purchases` still lists what the device has.
- **Test.** `history_of_a_visit_is_neither_current_nor_exported_…` in `scenarios/purchases.rs` of the device simulation.
