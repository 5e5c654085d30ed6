# 874: a leave waits for good for a voter that has returned

Found by the device simulation, in 1 of 2,000 seeds.

In a group of four, one voter receives but is not heard. Another leaves, and the ledger retains it because the quorum needs it. When the
first is heard again, it is current and has nothing to send, and the group is idle. The ledger ends a silence only at an ordered event, so
the leaver stayed in `leaving` until somebody paid.

**Fixed:** a voter that its own ledger counts as silent wakes an idle group in which a leaver is retained. The test is
`leave_completes_once_a_silent_voter_that_kept_receiving_is_heard_again`, which timed out before.
