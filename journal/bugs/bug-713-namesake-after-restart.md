# Bug 713: `pay NAME` directly after a restart or pause paid the old namesake, in range

- **Found by** the clients tester, a model, in 5 of 5 runs.
- **Cause.** The fix of bug 249 skipped its barrier while `needed_voter_count` was above 0, which it is until a returning node has heard the voters.
- **Fix.** The shortcut is deleted. A node that is joining, catching up or resuming always tries one barrier.
- **Test.** `name_is_ambiguous_directly_after_a_restart_if_a_namesake_has_joined`. The test of a restored store's id prefix now pays `@0`, so that the barrier
  does not supply the delay that it asserts.
- **Cost.** On such a node out of range, a command with a name is stored 3 s later, also with `--no-wait`. `@id` and keys do not wait.
- **Limit.** Bug 249 remains for a node that sleeps, has not noticed an outage, or hears no quorum within those 3 s.

## Follow-up

Found by the tester of the client fixes, a model, before the release.

- **Remained, as part of bug 249.** At 1200 ms of one-way delay, `pay Ben` directly after a restart paid the old namesake in 2 of 2 runs. At 800 ms it did not.
  A longer wait would delay every such payment out of range, and was not tried.
- **Fixed in version 5** by the second fix of bug 249, which depends on no delay. No command waits for a barrier before a name.
