# Bug 555: `confirmDevice` succeeded on a stopped node

- **Found by** the clients tester, a model, as a lead.
- **Symptom.** The call returned success and confirmed nothing.
- **Cause.** It skips groups that are not running, which on a closed node are all of them.
- **Fix.** It fails with `group_unavailable`. `confirm_upgrade` and `retire_device` already failed.
- **Test.** `closed_node_refuses_confirmations_and_retirement`.
