# Bug 803: the sales of a stall that no file names became leftovers

- **Found by** the operator tester, a model.
- **Symptom.** A vendor handed in its first day's closing statement. The only till of its second stall was lost, and `settle` listed that stall's 70.00 as leftovers, with exit status 0.
- **Fix.** Leftovers are provisional until each vendor has signed the operator's `--challenge` (at first a time, `--ended-at`: [bug 971](bug-971-fast-clock-dates-a-statement.md)). With `--vendors`, provisional leftovers give exit status 3.
- **Test.** `leftovers_are_provisional_until_each_vendor_has_exported_after_the_event`.

## Why a correct settlement exits with 3 too

Take two runs that are equal until the first statement is saved. In one the vendor goes home, and in the other it opens a second stall whose till is lost.
The statement, `tickets.csv` and `vendors.csv` were all written before the runs differ, and the customers hand in nothing. So `settle` has the same input in both, and
must give the same status. The first attempt kept status 0 for existing scripts, and only labelled the leftovers. The design referee, a model, objected that requiring `--ended-at`
is a safe refusal that every operator can satisfy. Scripts must now pass it.

## What has no fix

- **The second stall ran on another device, which is lost.** The first device saves its statement again after the event, and has never heard of that stall. No file differs, so only the vendor can tell.
  The guide says to ask. An operator can also issue one vendor identity per device.
- **Without `--vendors`,** `settle` cannot know of any vendor that handed in nothing. The leftovers are then always provisional unless `--stalls` lists every stall, and the status covers only the files.

The limit's test, `sale_at_a_stall_that_no_file_names_leaves_the_leftovers_provisional`, is expected to fail.

Checked by the referee, a model: both points of "What has no fix" hold for a device or vendor that no file names. That the other staff of a lost stall did not have to answer was
fixable, because its statement names them, and is fixed: [bug 1810](bug-1810-named-staff-need-not-answer.md).

Release 0.5.0 still exited with 0 for provisional leftovers unless `--vendors` was given. `settle` now always exits with 3 for them, so a script that settles tickets needs `--vendors` and
`--challenge`, or `--stalls`. The test is `provisional_leftovers_never_exit_with_0`.
