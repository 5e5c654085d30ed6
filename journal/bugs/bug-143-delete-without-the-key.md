# Bug 143: `delete` removed an intact store while `identity.key` was missing

- **Found by** the core tester, a model.
- **Symptom.** The node generated a new key, and `delete --discard-records` then removed a sole voter's active store.
- **Cause.** The fix of bug 132 listed the errors that prevent a deletion. Another key's store and a panic at the start were not among them.
- **Fix.** It lists the errors that allow one: a damaged store and an unknown format.
- **Test.** `active_group_is_not_deleted_while_the_key_file_is_missing`.
- **Cost.** If the key is lost for good, the operator removes `groups/GROUP_ID.redb` by hand.
