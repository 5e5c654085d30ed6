# Bug 2931: after a lost voter, each `collect` with a bulk list exited with 3

- **Found by** the tester of the later fixes to settlement, a model, on real processes.
- **Symptom.** The till or one voter was lost, and other staff of that stall answered.
- **Cause.** The fix of bug 2803 requires each voter of the last certificate, and nothing excused one.
- **Fix.** The message names each such voter's key, and `collect --lost-device KEY` excuses it. Exiting with 0 unasked would bring back 2803, because a till that is out of range looks the same.
- **Test.** `voter_that_is_declared_lost_need_not_hold_a_bulk_list`, on real processes.
- **Cost.** Each run needs the option.
