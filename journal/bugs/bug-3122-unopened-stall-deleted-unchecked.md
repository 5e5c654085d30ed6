# Bug 3122: a stall's store that did not open was deleted without the check for sales

- **Found by** reading the code.
- **Symptom.** `delete --discard-records` removed a till's damaged store. It would do the same to an intact one of a later release.
- **Cause.** `has_unsaved_sales` took a failed read for a store without takings.
- **Fix.** The device store records that a store holds takings when it starts. Such a store that does not open needs `--discard-last-copy`.
- **Test.** `stall_whose_store_does_not_open_is_deleted_only_as_a_last_copy`, on real processes.
- **Cost.** One unsynced row per stall. A stall without a vendor identity has it only once it has run under this release.
