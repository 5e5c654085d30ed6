# Bug 562: `stall open` refused a working stall after a pause, wake or restart

- **Found by** the core tester, a model. The fix of bug 553 caused it, and it was in no release.
- **Symptom.** With four staff, the non-retryable `group_unavailable`, after a pause with advice to reopen the stall. The next purchase applied.
- **Cause.** `check_accepts_payments` read the status once, before the till had heard the other voters again.
- **Fix.** With several voters, it waits for a barrier, outside the opening lock and the HTTP server's workers. A timeout is the retryable `not_caught_up`.
  A sleeping till is still refused, even if the other voters take payments.
- **Cost.** See [bug 563](bug-563-idle-stall-open-without-quorum.md).
- **Test.** `stall_with_a_quorum_is_reported_as_open_immediately_after_a_wake`. On real processes, all three cases succeeded in 3 of 3 runs.
