# Bug 132: `delete` removed an active stall that a storage fault kept from opening

- **Found by** the operator tester, a model.
- **Symptom.** With a read-only state directory, `statement` failed, and `delete --discard-records` removed the sole voter's intact store.
- **Cause.** Every failure to open but a full disk made a group deletable.
- **Fix.** `delete` opens the store again first, and refuses on an I/O error or a lock. A damaged store, or one of an unknown format, can still be deleted.
- **Test.** `active_group_is_not_deleted_during_or_after_a_transient_error`.
