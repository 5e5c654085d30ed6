# Bug 254: a staff device's `request` was paid to its own key

- **Found by** the operator tester, a model. The 7.00 was no sale, and `settle` paid it to the staff phone's key.
- **Cause.** The ledger pays a request to the account that made it. The wallet hid the forms from staff, and the node did not check.
- **Fix.** In a vendor's stall, the node refuses a request or split of a staff device other than the till as `permission_denied`.
  Such a device charges with a price code. Paying the takings instead would alter the logs of existing groups.
- **Test.** `only_the_till_requests_payments_for_a_vendor`.
