# Bug 716: after `leave`, `members` showed an old balance with no notice

- **Found by** the clients tester, a model: -20.00 after a refund of 5.00.
- **Cause.** The fix of bug 572 read the status's `is_current`, which stays true on a closed account. `requests` and `status` did too.
- **Fix.** All three also read the balance's `is_current`, as the other reading commands do. `wake` fetches the later entries.
- **Test.** `reading_commands_warn_after_a_leave`, which covers seven commands.
