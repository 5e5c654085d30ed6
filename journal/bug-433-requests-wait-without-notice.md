# Bug 433: requests wait with no end and no notice

Found by the ordering tester, a model, and from the documented limits. Requests stayed pending with no reason while nobody held a restored account's missed entries. By the code, revival stopped for good at 512 active accounts in an idle group.

**Cause.** No view reported the first wait. In the second, dormant accounts are archived only at checkpoints, and an idle group makes none.

**Fix.** A submission reports `waiting_for: own_history`. It still waits, because only those entries show whether its id has executed. A voter that lacks the capacity for a revival requests checkpoints until dormant accounts are archived, which changes no ledger rule.

**Test.** `idle_group_with_over_512_active_accounts_archives_some_for_a_revival`, `request_says_that_it_waits_for_the_missed_own_entries`.

**Open.** The wait has no end if no member holds those entries. `request_ends_although_no_member_holds_the_missed_own_entries` is expected to fail.
