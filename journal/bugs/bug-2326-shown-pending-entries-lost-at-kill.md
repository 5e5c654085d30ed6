# Bug 2326: pending entries that were shown were lost at a kill

- **Found by** the tester of suspects, a model.
- **Symptom.** Ben's `debts` showed Ann's entry, and lacked it after a restart.
- **Cause.** Held runs and unordered events were synced up to 250 ms later.
- **Fix.** A read that shows another member's pending entry syncs first.
- **Test.** `pending_entry_that_was_shown_survives_a_crash`.
- **Cost.** At most one sync per such read.
