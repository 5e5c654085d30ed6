# Bug 489: a customer beyond the till's range waited minutes to join

**Found by** a developer, a model, in a simulated stall of two hops.

**How it showed.** On real processes, four customers joined from behind five others. In three runs, 8 of the 12 joins took over 60 s, and 4 of those had not finished
after 120 s. In range of the till each took 1 s.

**Cause.** Every second retry of a carry request names a voter. The joiner has no path to it, and with over three neighbors the link presumed all voters to be
in range, so it flooded one such message in ten. The retries had backed off to 16 s by then.

**Fix.** On a broadcast medium, a message to one member without a path is flooded as often as a message to all: always, with up to 12 voters.

**Result.** All 12 joins took 4 to 9 s. `busy_stall`, `walk_up`, and shortened runs of `kitty`, `ride` and `market` had the same latencies and airtime as in 0.4.0.

**Test.** `customers_with_many_neighbors_join_from_beyond_the_range_of_the_till`.
