# What a quiet group costs

## Problem

Forty stalls share 87 kB/s, and one of them alone took 3.5 kB/s. A count of every frame, with its 100 bytes of overhead, put turns first. A purchase at
four tills took about 45 events where 12 decide it: an election advances once per link delay of 65 ms, and the period was 27 ms. Without loss a
purchase needed 3.7 kB of turns and a payment among 30 voters 16.5 kB, so most of the rest waits for repair.

## Options

Bytes of turns per payment, and p99. Each cell is one simulated run of 108 or 25 payments, except that the first two rows of purchases had churn.

| Option | Four tills | 30 voters |
| --- | --- | --- |
| Before | 16 kB, 1.1 s | 46 to 56 kB, 0.7 to 0.9 s |
| A period of `sqrt(n) / 4` round trips | 9 kB, 2.0 s | 48 kB, 1.7 s |
| That, with 1.5 or 1.2 symbols per event | 9 kB, 1.3 s | 41 kB, 0.9 s |
| Skip turns until a quorum is heard; one symbol in every turn | 5.4 kB, 1.8 s | 35 kB, 1.1 s |
| The same until nearly all are heard | 4.9 kB, 1.7 s | 36 kB, 0.8 s |
| Until a quorum; two symbols in every turn | 6.5 kB, 1.3 s | |
| Until a quorum; each skipped turn adds half of its symbols to the next | 8.2 kB, 1.1 s | 36 kB, 0.8 s |
| Until a quorum; at least one symbol after a skip (chosen) | 7.0 kB, 1.2 s | 44 kB, 1.0 s |

The last two rows also fill spare airtime with symbols. The choice favors stalls, whose channel is the tighter one. The guess that a longer period alone
would do was wrong: loss costs a number of turns, not a time.

A busy group does not skip. With 10 voters at 20 transfers/s, skipping cut the airtime from 60% to 26%, but added 80 ms to the median payment and
0.4 s to a suspension, and took the p99 of `queue` from 0.65 to 1.0 s.

## Where it stands

All frames, from the tests in `huddle-bench/tests/recovery/airtime.rs`:

| Item | Measured | Target |
| --- | --- | --- |
| A purchase at four tills | 9.3 kB | |
| A lone payment among 30 voters, with its part of a checkpoint | 46 kB | 30 kB |
| A join with its payment among 30 voters | 207 to 240 kB | 90 kB |
| An idle group of 30 | 690 bytes/s | |
| An idle customer out of range | Nothing | |

A join needs about four orderings in a row: the payment, the `Resume`, the checkpoint's signatures and the newcomer's first event. It reaches its target
only with fewer. Checkpoints whose signatures wait for the next payment would save an estimated tenth of a stall's turns, and were not built.

## Idle within a block

A payment is final at its slot, but the group went on until the block's end. It now stops there, unless the block has ordered something that concerns the roster or a checkpoint.
The table has all bytes per lone payment, with 3 s of idle traffic, and p90 / p99 at both ends. Each figure is one seed of 600 payments, or of 100 among 30 voters, whose p99 is the maximum.

| Voters | To the block's end | To the release |
| --- | --- | --- |
| 4 | 6.5, 6.5 kB; 450 / 800, 500 / 900 ms | 5.9, 6.0 kB; 550 / 950, 500 / 1,000 ms |
| 5 | 6.3, 6.3 kB; 450 / 850, 450 / 900 ms | 6.0, 5.5 kB; 450 / 850, 450 / 850 ms |
| 30 | 39, 39 kB; 900 / 1,350, 800 / 1,300 ms | 33, 32 kB; 1,200 / 2,350, 900 / 1,700 ms |

**It lengthens the tail among 30.** The further turns used to repair the losses of the slowest receiver, which now has to pull.

These were tried on top of it, on one seed of 300 and 40 payments, and not kept. Without them that seed had 5.9 kB with p99 850 ms, and 32 kB.

| Option | 4 voters | 30 voters |
| --- | --- | --- |
| Skip turns until nine tenths of the voters are heard | 5.1 kB; p50 400 instead of 350 ms, p99 950 ms | 32 kB |
| No turn without an event below two symbols | 5.5 kB, 950 ms | 37 kB |
| One spare symbol per event in place of 1.5 | 5.2 kB, 750 ms; not tested with collisions, for which the 1.5 is | 33 kB |
| No spare symbols | 5.1 kB, 1,250 ms | 33 kB |

Two layers of events decide a payment, but each layer needs about half as many frames again to repair its losses. By that estimate the floor among 30 is nearer to 22 kB than to 15 kB.

A sleep and wake among 30 still takes about 235 kB in 750 events. By the rules those are five orderings: the notice, its checkpoint, the payment with the `Resume`, that checkpoint, and the new voter's first event.
Not built: sleepers that stay in the roster, and checkpoints that wake nobody. A voter's barrier in an idle group also still requests a checkpoint, where any payload would do.

`camp` misses its limits at 32% airtime on average. The cause is [catch-up while every group is busy](crowded-catch-up.md).

## Forty stalls

Timers fed the congestion. A payer repeated its clock query every 150 ms, and from the fifth on each member relayed it, so carry requests waited up to
2.8 s behind relays. Idle customers sent 39% of the sync requests. With a backoff and with silent customers, the p99 of 60 s of `market` went from 24 to 20 s,
and with one server per sync to 12 s.

The rest was the division of the channel. At 62% of airtime every stall still took its share to be a thirtieth, because the others' airtime counted 1.2 times.

| Factor | p99 | Arrival, p99 | Airtime |
| --- | --- | --- | --- |
| 1.2 | 12.0 s | 24 s | 61% |
| 1.0 | 8.6 s | 22 s | 65% |
| 0.8 | 2.0 s | 3.0 s | 67% |

A factor of 0.7 for all took `neighbours` to 92% of the airtime, and the formation of `market` to 148 s. So 0.8 applies only to groups without a backlog. On two
other seeds `neighbours` then keeps 78 to 79%, and `market` has a p99 of 4.3 and 6.0 s, and arrivals of 6 and 16 s, at 70 and 76%.

## Many quiet groups on one channel

[Bug 1500](bugs/bug-1500-congestion-outlasts-its-cause.md) has the symptom. A trace of every event found two causes on the side of membership.

**The backlog grew with congestion.** Six groups that woke together overloaded the channel, and stopped hearing each other. The creation rule still allowed each voter
16 uncertified events, and a voter out of range created as many, each with a report about its successor. All of them had to be repaired, and a block orders one event
per voter. So a signature waited behind 18 blocks, and reports that were correct at 149 s were ordered at 211 s.

**Churn, not payments, is a kitty's load.** Among 20 voters a payment took about 55 events, a suspension 220 to 260, and a wake 260 to 500, often with a requested
checkpoint before that of the `Resume`. At the site's rates, that makes sleeps an estimated 3 to 10 times the payments.

The first table has the seconds from the return until 15 s have under 20% airtime, in the scenario of the bug's test, on seeds 1 to 3. Before, it was 90 to 150 s or never.

| Variant | Idle after |
| --- | --- |
| A: at most `2 + 2 * round trip / period` uncertified events | 75, 105, 85 |
| A and B: a voter that hears nobody reports nobody (chosen) | 40, 70, 70 |
| A, B, and reports only after five of the longest recent periods | 55, 75, 40 |
| That with one event less, and no turns with old parents | 55, 70, 45 |

The last two rows are within the noise, and were dropped. Voiding a report after its subject's return was not built: the blocks that order the report hold no later
event of the subject, and a checkpoint that a quorum may have signed cannot be abandoned. A group with exactly a quorum was not stuck. Each phase needs every voter's
event at every voter, which took about two periods at 20% loss, and the returners' late candidates then split the votes of one block for 19 s.

Shortening a roster change would save little: of its 14 events per voter, 2 wait for stale blocks, and the rest are two orderings. So the change itself has to go.

| Variant | `camp`, seed 1: airtime; arrival p99 | Six kitties of 20 at 600 kbit/s, seeds 1 and 2: airtime |
| --- | --- | --- |
| Before | | 0.31, 0.24 |
| The third row above | 0.24; 44 s | 0.32, 0.21 |
| C: [deferred suspension](../docs/protocol/membership.md#deferred-suspension), first version | 0.15; 13 s | 0.23, 0.20 |
| C without two leaks (chosen) | 0.135; 15 s | 0.22, 0.18 |

The leaks were that a payment's first events counted every voter not yet heard as missing, and that a waker asked for a checkpoint, or its server did. A silent sleep now takes no event,
and the wake 50 to 150 with its payment. A sleep with notice costs as much as before: sleepers that skipped the notice could take the quorum away together.

The ledger cannot see the channel, and its fallback of 8 blocks would have suspended each sleeper during the next wake. So the voters record their view with the signatures that
they send anyway. All three rules apply only on a crowded channel, where airtime is scarce and slack is worth less. A lone group sends the same bytes as before.

With the [scheduler's fixes](bugs/bug-1500-congestion-outlasts-its-cause.md) as well, the bug's scenario is idle after 25, 20, 25 and 40 s on seeds 1 to 4. `camp` holds on seeds 2 and 3,
with a p99 of 1.2 and 1.0 s and arrivals of 2.7 s. **Seed 1 misses both limits,** with 11.4 and 6.6 s. Each is one payment, submitted about a second before the drain wakes every sleeper.
The payee saw the first as final after 0.5 s, and why the payer did not was not traced. Without those fixes, `campsite` had a p99 of 3.0 and 2.5 s on seeds 1 and 2, and seed 1 had 2.3 s at 54% airtime instead of 43% before this section's changes.
With them, seed 2 has a median of 1.7 s instead of 0.85 s, and a p99 of 6.1 s.

### Roster changes on a fast channel

At 6 Mbit/s the period is at its minimum, so the limit on uncertified events is about 9, and a quorum is heard before each turn. Five kitties of 20 with frequent sleeps, 70% with notice,
created these thousands of events in 60 s, on seeds 1 to 3. The variants apply while no payment is live.

| Variant | Events |
| --- | --- |
| Before | 12.1, 8.8, 12.2 |
| At most 1 or 2 uncertified events | 11.5 and 11.2 on seed 1, with 17% more frames |
| Skip turns for a round trip, even after a quorum | 10.3, 8.4, 10.1 |
| For 1.6 round trips, or 2 on seed 1 | 9.0, 7.7, 9.8 |
| For 200 ms | 9.2, 7.4, 10.1 |

The median payment stayed at 0.40 to 0.46 s. The bytes changed by -15%, +4% and -6%, so the gain is mostly in disk syncs. With the last row, `camp` had a p99 of 1.4 s and arrivals of 8.3 s on seed 1.

**None of these was kept.** The last row passed the bug's test by itself, but together with a change to arrivals it left an airtime of 0.40 where the test allows 0.3. The recovery
varies from 20 to 40 s by seed, so that may be chance, and it was not traced.
