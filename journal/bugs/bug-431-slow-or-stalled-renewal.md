# Large renewals were slow, and some stalled

Found by the ordering tester, a model. 12 lost stores of 35 took 23 to 39 s. On `shared_unicast`, or with a fork in the cut, a renewal could go on without end.

**Cause.** Every announcement held the whole cut, so the interval was 3.5 s. On unicast media two wiped voters may have no link, and relays had no airtime left for them. The sides of a fork were never requested.

**Fix.** An announcement holds a hash, and a few voters add the tips or the agreement while someone lacks them. On unicast media voters forward each other's signed states on request. A cut with a fork is refused with a notice.

**Test.** `a_renewal_of_many_voters_ends_within_its_stated_time` and `renewal_with_an_unordered_fork_is_refused_and_says_so`.

**Costs and dropped attempts.** 35 voters still take 7 to 15 s in 12 simulated runs, and not 5 s. A constant short interval kept one voter from fetching its missing events for 14 s, so unchanged states back off. Without forwarding, 2 of 6 runs of 12 voters on `shared_unicast` did not end; with it, 36 runs of 6 to 12 voters took at most 45 s.

A fork cannot be renewed safely: virtual events see neither side, and so could vote against a slot that lost events decided.
