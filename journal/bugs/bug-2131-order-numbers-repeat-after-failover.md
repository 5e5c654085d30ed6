# Bug 2131: order numbers started again after a failover

- **Found by** the tester of suspected losses, a model, and by the wallet's tester.
- **Symptom.** Two customers of one printed code held the same number minutes apart.
- **Cause.** The number was the log position, and a failover stall has a new log.
- **Fix.** The numbers of a failover stall begin with two letters that its id determines.
- **Cost.** One pair of failover stalls in about 400 shares a prefix. Release 0.5.0 shows only the digits.
- **Test.** `failover_stall_has_its_own_order_numbers_and_admits_new_staff`, and a browser test in `failover.test.js`.
