# Bug 2410: on unicast, a sole host that had moved with its key could not return

- **Found by** the core tester, a model, on real processes.
- **Cause.** Its old invite held only its own former address, and only a host could sign another.
- **Fix.** While a kitty's quorum needs a missing host, any member signs an invite. The ledger refuses it from a newcomer, and an existing account needs no valid one.
- **Test.** `member_gives_a_moved_host_an_invite_that_admits_no_newcomer`. Before the fix the member's call was refused.
- **Limit.** The output does not say that this invite admits no newcomer. One that tries it gets `join_rejected`.
