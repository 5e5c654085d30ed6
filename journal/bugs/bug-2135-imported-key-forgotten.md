# Bug 2135: a device forgot that its key was imported

- **Found by** the storage tester, a model.
- **Symptom.** After the upgrade from 0.4.1, or a killed first start, an id that another device had paid was paid again.
- **Cause.** The migration dropped the old mark, and the new one was written several syncs after the state directory appeared.
- **Fix.** The state directory of a stored key appears by one rename, with the file `imported-key` in it. Each start converts that file to the row.
- **Not chosen.** A row for a generated key would have made each empty store of 0.5.0 count as imported, and must not move with the export.
- **Test.** `imported_key_is_recognized_after_a_crash_at_any_sync_of_its_first_start`.
