# Bug 2803: `collect --blocks` took a standby's answer for the till's

- **Found by** the tester of the fixes to operator files, a model, on real processes.
- **Symptom.** Exit status 0 and `missing_blocks: 0`, while the till accepted the listed ticket.
- **Cause.** Segments are not ordered, so one device's answer says nothing of another.
- **Fix.** `collected.csv` records the voters and the devices that hold the list. A stall has answered once each voter has.
- **Test.** `standbys_answer_does_not_show_that_the_till_holds_a_bulk_list`.
