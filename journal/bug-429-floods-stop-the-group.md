# Bug 429: a flooding third stops the group

**Found by** the scenario `flood`. **Still open.**

**How it showed.** With 26 of 80 voters flooding, no block ended.

**Cause and fix.** [Floods](floods.md) has both. With them and 12 flooders of 40, three seeds had a p99 of 20 to 24 s, and a fourth did not converge on one build.

**What remains.** `flood` converged on seed 730105002 on one build, and not on a later one. Shortened to 12 s of load and a drain of 45 s, it converges on 1 of 5 seeds on the first and on 2 of 5 on the second.
In a traced run every node had marked exactly the flooders, yet no block followed the onset for 27 s, and the honest voters took about one turn in two seconds. Presumably they waited for the flooders' events that some had cited before the marking.

With 26 of 80 running `fork_bomb`, 2,863 transfers were pending a minute after the load. They send only turns, so nobody is marked as a flooder. The same attack by 7 of 22 has a p99 of 3 to 5 s,
and by 13 of 40 one of 11 to 13 s. No fix was tried for it, nor for the [limits on live events and on an election's length](../docs/safety.md#limits-of-the-liveness-argument).

**Tests.** `a_flood_neither_stalls_the_group_nor_hides_a_fork` passes. `a_third_of_the_voters_cannot_stop_the_group_by_a_flood_of_forks` is expected to fail.
