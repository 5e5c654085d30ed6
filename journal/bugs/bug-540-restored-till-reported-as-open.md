# Bug 540: `stall open` reported a restored sole till's stall as open

- **Found by** the operator tester, a model.
- **Symptom.** Status 0 and "is open", but every purchase stayed pending.
- **Cause.** `open_stall` returned any stall of this till that had not ended.
- **Fix.** It fails with `group_unavailable` and the store notice, or the storage fault that has halted the till.
- **Rejected.** Founding a replacement at once: staff with a later roster may still come into range.
- **Test.** `stall_of_a_restored_sole_till_is_not_reported_as_open`.
