# A suspended member needed over 60 s to leave an idle group

Found by the core tester, a model. It asked to leave out of range and returned, and `huddle leave` timed out with all voters in range.

**Cause.** The leaver waits for a certificate of a roster without its key. Nobody requested one after a removal for silence.

**Fix.** A voter requests that checkpoint when it gets a `HandoverQuery` from a member that the last checkpoint removed.

**Test.** `member_that_was_suspended_for_silence_leaves_an_idle_group_without_a_timeout`.

**Costs and dropped attempts.** One more checkpoint per such leave. Dropping the wait was not tried, because the leaver may hold events that ended the epoch. A leaver with no voter as a neighbor still waits.
