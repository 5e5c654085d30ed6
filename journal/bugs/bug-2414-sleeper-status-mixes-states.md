# Bug 2414: a sleeper's status paired a newer roster with an older log head

- **Found by** a tester, a model, who read the status and the members of many sleepers.
- **Cause.** The fix of bug 1790 kept a second roster for the status, beside the reported state.
- **Fix.** That roster is deleted. A sleeper stays awake until the reported state has its epoch.
- **Test.** `status_of_a_sleeper_lists_the_voters_of_its_list_of_members`, which failed before the fix.
- **Cost.** At most one commit more before the sleep, within its 5 s.
