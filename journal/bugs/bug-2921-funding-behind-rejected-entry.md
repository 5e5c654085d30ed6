# Bug 2921: a pending payment is omitted if its funder has an earlier invalid one

- **Found by** the tester of the later fixes to kitties, a model, on real processes. It is open, with no test, and no fix has been tried.
- **Steps.** With a limit of 40 and no quorum, Ben pays Cat 500 and Ann 30, and Ann pays Cat 60. `debts` omits the 60, and `continue` keeps failing.
- **Cause,** by reading. The last pass of `ProvisionalLedger::new` rejects by account id.
- **Proposed fix.** Reject one blocked entry, and repeat the loop.
