# Bug 512: `--timeout` was ignored on a paused node

Found by the leads tester, a model. `pay --timeout 3` exited with 1 after 33 s.

## Cause

After the timeout the command asked for the status, to explain the wait.

## Fix

Those requests wait 1 s, and the command otherwise uses what it had.

## Tests

`a_payment_on_a_node_that_pauses_is_pending_at_the_timeout`.
