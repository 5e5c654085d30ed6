# Bug 2813: `reissue` ignored an open group that takes tickets

- **Found by** the tester of the settlement fixes, a model. Release 0.5.0 had it.
- **Symptom.** Without `--stalls` it signed 50.00 for 20.00.
- **Cause.** Only `settle` required a final statement of an unregistered group.
- **Fix.** `reissue` does too. The block, which `collect` delivers to such a group, suffices.
- **Test.** `reissue_waits_for_an_open_group_that_has_taken_tickets`.
- **Cost.** A stranger can cost one decision per open group.
