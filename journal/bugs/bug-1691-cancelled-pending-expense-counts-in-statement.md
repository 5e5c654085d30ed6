# Bug 1691: an expense that was cancelled while pending counted in the statement

- **Found by** the browser tests of a kitty, with nodes paused at random: Ben chose **Withdraw** before his split was final.
- **Symptom.** `debts` said that nobody owes anything, and the closing statement said that Dev pays Ben 15.00. The share also stayed an open request.
- **Cause.** A pending expense has no position, so its cancellation is a carried entry. Only the sum over groups applied those, and a statement omits them.
- **Fix.** The ledger executes a carried cancellation of one of its own expenses as a `CancelRequest`, once both are ordered. Keeping such entries in the statement's sum
  would have left the share payable and listed in `unpaid.csv`.
- **Tests.** `cancellation_of_a_pending_expense_closes_its_shares_in_either_order`, and the browser test that names bug 1691. The device simulation cancels only final expenses.
