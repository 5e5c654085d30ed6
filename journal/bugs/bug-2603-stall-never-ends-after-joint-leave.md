# Bug 2603: a stall with one lost phone never ended if the others left together

- **Found by** the second core tester, a model, on real processes.
- **Cause.** The ledger passes a stall's vote on, or dissolves it, only from one open voter. With all present accounts closed, it kept the lost voter and so every leaver.
- **Fix.** A stall's voter signs its `Leave` only once a [roll call](bug-2409-retire-device-stops-group.md) shows another open voter that stays. The last one waits until it is the sole voter.
- **Rejected.** Repairing the planner is a ledger rule, and would not protect running stalls.
- **Test.** `stall_ends_if_its_staff_leave_together_while_one_device_is_lost`, which failed before the fix.
- **Cost.** One more ordering and one `Barrier` per leave. A stall that is already stuck stays so until the lost phone returns.
