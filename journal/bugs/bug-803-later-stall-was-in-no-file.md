# Bug 803: the sales of a stall that no file names became leftovers

- **Found by** the operator tester, a model.
- **Symptom.** A vendor handed in its first day's closing statement. The only till of its second stall was lost, and `settle` listed that stall's 70.00 as leftovers, with exit status 0.
- **Fix.** Leftovers are labelled provisional in the text, the JSON and `tickets.csv` until each vendor has exported a statement after `--ended-at`. With that option, this vendor is `STALE` and the status is 3.
- **Test.** `leftovers_are_provisional_until_each_vendor_has_exported_after_the_event`.

## Why the status is 0 without `--ended-at`

Take two runs that are equal until the first statement is saved. In one the vendor goes home, and in the other it opens a second stall whose till is lost.
The statement, `tickets.csv` and `vendors.csv` were all written before the runs differ, and the customers hand in nothing. So `settle` has the same input in both, and
must give the same status. The first run is the documented flow, whose amounts are right and whose status is 0. Status 3 in both would be sound, but would fail
every such settlement. Only a further input separates them: the end of the event, or any file of the second stall.

`stall_that_was_opened_after_the_last_export_makes_a_settlement_incomplete_by_default` is expected to fail.

## Verdict

**The argument holds only in part,** according to the design referee, a model.

- Without `--ended-at` the inputs are equal. But requiring that option is a safe refusal, which every operator can satisfy. Status 0 with provisional leftovers is a choice for existing scripts.
- **`--ended-at` does not separate the runs if the second stall ran on another device.** The first device saves its statement again after the event, and has never heard of that stall. On real processes
  `settle` then exited with 0 and called the leftovers final, including the 70.00. No file differs, so only the vendor can tell. `final` assumes a statement from every device that has held the vendor's identity.
