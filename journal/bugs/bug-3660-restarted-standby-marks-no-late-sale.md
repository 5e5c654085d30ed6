# Bug 3660: a restarted standby showed a late sale as timely

- **Found by** the device simulation, in seed 530005592.
- **Symptom.** A standby is out of range while its price code is paid, and restarts. It gets the sale 9 s after its deadline, and does not mark it.
- **Cause.** Its estimate of the group's clock came from the blocks that the process had executed. The stall had closed, so those were old, or a checkpoint replaced them.
- **Fix.** The estimate is stored against the wall clock, and a checkpoint raises it too. [late-sales.md](../late-sales.md#the-sellers-clock) has the options.
- **Cost.** One small row, in a commit that happens anyway. A standby whose wall clock jumps while it is off can misjudge the sales that it gets before its barrier is ordered.
- **Test.** `standby_that_restarts_out_of_range_marks_a_late_sale`, and `standby_that_restarts_with_a_later_wall_clock_marks_no_timely_sale` for the opposite error.
