# Bug 426: cheats keep honest members from catching up

**Found by** the scenarios `dishonest` and `dishonest_recovery`, and traced by the convergence tester, a model. **Still open.**

**How it shows.** Newcomers among forgers and flooders need tens of seconds, or do not arrive before the run ends.

**Causes.** [One server per attempt](catch-up.md) and the [defenses against floods](floods.md) removed the first ones. A trace then showed a server that sent two symbols
per second on a half-idle channel of 5 Mbit/s. The wait for the shared stream's guaranteed airtime started again with every overheard datagram, so on a busy channel it never ended.
Its test had checked a single instant.

**Fix of that cause.** The guarantee has its own clock. In `the_shared_stream_keeps_its_part_while_overheard_traffic_never_pauses` the stream gets 10% of the channel instead of 0.6%.
With 4 forgers and 3 flooders among 22 members, two newcomers arrived within 40 s of the load on 6 of 6 seeds, against 4 of 6. The median arrival was still 23 s.
On seed 730105002, `dishonest` and `dishonest_recovery` converge in full, with arrivals of up to 70 and 55 s.

**Evicted blobs.** A receiver held 16 incomplete blobs, and twelve forgers send 48. In campaign seed 44700026 the honest server's symbols were evicted before the next ones came. It now holds 256, within the same
bytes, and a request also lists the 8 that are furthest along (`forged_checkpoints_of_a_third_of_the_voters_displace_no_incomplete_blob`). That seed's members then got their checkpoints, but it still had not converged 100 s after the load.

**What remains.** Under a flood a server has about 2 kB/s, so a checkpoint is 15 s old or more when it is installed, and the buffered frames often do not bridge that. Halving the turns' share during a stream did not help (3 of 5 seeds, against 4). A strict request has no such guarantee, and forgers make every request strict. Extending it was rejected: one cheat's signed requests could then claim it at every server.
Under a flood the journal also grows faster than the stream delivers it.

**Test.** `newcomers_catch_up_among_forgers_withholders_and_flooders` is expected to fail.

**Cost.** Over several hops, several servers now take that airtime at once. At 250 kbit/s the median p99 of ten seeds was 58 s with the fix and 44 s without, which is within the spread between builds.
