# A return to an old device needed a confirmation

Found by a model that reran the testers' scripts. The reproduction of bug 104 stopped in its setup in nine of nine runs, with a payment pending.

**Cause.** The first version of the second fix of bug 103 (2a3aaf9) counted a device as known only if its counter held exactly the roster's id. An old device holds a lower one.
So the other voter, which had restarted, showed `device_unconfirmed`.

**Fix.** 978fedd, which accepts any earlier id, had already removed the cause. On its parent the script stops in three of three runs, and on 9c67e61 it passes in three of three.

**Test.** `old_device_takes_the_vote_back_unasked_after_the_other_voter_has_restarted`.

**Cost.** Two members who both return to old devices renew unasked. The journal of bug 103 lists that case as open.
