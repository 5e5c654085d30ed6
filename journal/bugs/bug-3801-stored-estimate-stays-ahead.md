# Bug 3801: a stored estimate of the group's clock stayed ahead

- **Found by** the tester of the fixes, a model, on real processes. The first fix of 3660 caused it, and no release had it.
- **Symptom.** A standby restarts out of range, with a wall clock that is an hour later. After its return it marks timely sales as late.
- **Cause.** Its barrier's block limited the estimate only by the age of the process.
- **Fix.** That block replaces the estimate of the earlier run.
- **Test.** `standby_that_restarts_with_a_later_wall_clock_marks_no_timely_sale`.
