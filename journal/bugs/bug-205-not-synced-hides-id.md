# Bug 205: `not_synced` hid the id to repeat

Found by the clients tester, a model. After a failed sync `pay` showed no id and `pending` was empty, yet the payment executed after a restart.

## Cause

The command took every error response for a refusal with no effect, and the engine hid each submission until its sync succeeded.

## Fix

The command names the id for `not_synced` and `group_unavailable`. After a failed sync the engine lists the submission as pending, and answers `not_synced` instead of `unknown_submission` for its id.

## Tests

`only_an_error_that_leaves_the_outcome_unknown_names_the_id`, and `a_full_disk_refuses_a_queued_submission_only_if_it_never_executes`.
