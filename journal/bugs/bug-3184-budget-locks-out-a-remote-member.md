# Bug 3184: the budget for requests locked out a member that hears no voter

- **Found by** `wiped_voter_pays_through_a_customer` and `customer_runs_backfill_only_for_a_wiped_voter_that_hears_no_voter`, after the partial fix of [bug 1620](bug-1620-one-flooder-starves-strict-syncs.md). It was never released.
- **Symptom.** A wiped voter whose only neighbor was a customer never got the records that the customer had fetched for it.
- **Cause.** Such a member selects all ranks about twice per second, which exceeds the budget. Each request then selected one rank of 255, and hardly ever the neighbor's.
- **Fix.** The distance between the selected ranks depends on the server's number of neighbors: 1 up to 7, 25 at 20, and 255 from 64 on.
- **Tests.** Those two, and `rank_step_grows_with_the_neighbors_up_to_the_rank_count`.
- **Cost.** By construction, a flooder beyond its budget gets up to 7 offers per request in a small group, and about one among 20 members. Not scored.
