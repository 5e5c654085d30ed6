# Bug 3623: `collect` did not report a standby that lacked a block

- **Found by** the operator's tools tester, a model, on real processes.
- **Symptom.** A sole till was lost, and one of two standbys was out of range. `collect --blocks --lost-device` exited with 0, and the blocked ticket paid at that standby's failover stall.
- **Cause.** The fix of bug 3332 assumed that all staff of a stall without a quorum hold the list. They copy only segments to each other.
- **Fix.** Each staff device of such a stall must have stored the list, in any run, or be declared lost.
- **Test.** `each_standby_of_a_lost_till_must_hold_a_block`.
- **Cost.** A column `staff` in `collected.csv`. A device that joined after the last entry of each answering device is still unknown.
