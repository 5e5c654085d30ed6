# Bug 2720: an unused failover stall served the printed code after the close

- **Found by** reading, after the script of bug 2126 failed once on a loaded machine.
- **Symptom.** Staff closed the failover stall, and a later purchase with the printed code was paid.
- **Cause.** Two standbys may each open a failover stall, and `dissolve` closes one. That is the likely cause of the script's failure, which eight more runs did not repeat.
- **Fix.** Once one failover stall is closed, no device redirects to another that has no sale.
- **Cost.** One that has sales keeps selling until staff close it too.
- **Test.** `unused_failover_stall_serves_no_printed_code_after_the_close_of_another`.
