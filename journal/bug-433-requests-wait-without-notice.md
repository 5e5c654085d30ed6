# Bug 433: requests wait with no end and no notice

Found by the ordering tester, a model, and from the documented limits. Requests stayed pending with no reason while nobody held a restored account's missed entries. By the code, revival stopped for good at 512 active accounts in an idle group.

**Cause.** No view reported the first wait. In the second, dormant accounts are archived only at checkpoints, and an idle group makes none.

**Fix.** A submission reports `waiting_for: own_history`. It still waits, because only those entries show whether its id has executed. A voter that lacks the capacity for a revival requests checkpoints until dormant accounts are archived, which changes no ledger rule.

**Test.** `idle_group_with_over_512_active_accounts_archives_some_for_a_revival`, `request_says_that_it_waits_for_the_missed_own_entries`.

**Leave and dissolve.** Both waited for those entries too, so such a member kept its vote and such a host could not end its group. A `Leave` with no pending request
now proceeds, and so does a host's `Dissolve` that follows none: an open group shows that it has not executed. The first attempt made a backup from between a leave and a
rejoin leave again; an account that the ledger has shown as closed now signs no second `Leave`. The test is
`member_can_leave_and_host_can_dissolve_although_no_member_holds_the_missed_own_entries`.

**Open.** Any other request waits until a member with those entries is in range. The state keeps only a digest of their tags, so a new id and a repeated one look the same.
Signing could pay twice, and `failed` could deny a payment that was made. The spent total rules out only an applied payment, and only if the lost entries hold none. An id with a
prefix that is unique to the restored store would be safe, but every client would have to adopt it. A leaver without its entries stays in `leaving`.
`request_ends_although_no_member_holds_the_missed_own_entries` is expected to fail.
