# Bug 2141: a standby marked every timely sale as late

- **Found by** the stall tester, a model.
- **Symptom.** After the till had restarted with a corrected clock, each sale of the standby's price codes had an automatic refund.
- **Cause.** The standby's estimate of the group's clock only rose, and that clock had lost time.
- **Fix.** Two facts lower it: a block is younger than the price code that it pays, and a record whose time agrees with the own wall clock was not delayed. Replacing the estimate with each block would hide every late sale.
- **Test.** `standby_marks_exactly_the_late_sales_…` in `scenarios/late_sales.rs` of the device simulation.
- **Cost.** A standby with a wrong clock can still mark a code that it has shown for over a minute across such a restart.
