# Bug 2921: a pending payment was omitted if its funder had an earlier invalid one

- **Found by** the tester of the later fixes to kitties, a model, on real processes.
- **Steps.** With a limit of 40 and no quorum, Ben pays Cat 500 and Ann 30, and Ann pays Cat 60. `debts` omitted the 60, and `continue` kept failing.
- **Cause.** The last pass of `ProvisionalLedger::new` rejected the waiting entries by account id.
- **Fix.** It first rejects those that the remaining entries cannot fund, and then lets the others continue. Rejecting any one entry at a time would have picked Ann's.
- **Test.** `payment_counts_although_its_funder_has_an_earlier_invalid_one`.
