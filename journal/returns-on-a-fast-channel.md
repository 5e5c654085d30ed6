# Returns on a fast, lossy channel

**The change that this entry measures is `5c05f4ee`, and [is not in the code](#why-it-was-undone).**

## Problem

In [bug 3240](bugs/bug-3240-stream-starves-on-a-fast-channel.md), twelve of 80 voters pause for 1.5 s at 6 Mbit/s and 37% loss, and need 10 s or more to return. Figures are simulated, in seconds, and one run per seed.

**It is no regression.** On seeds 1 to 3 the slowest arrival took 15.6, 16.8 and 13.1 with release 0.5.0, and 12.5, 11.2 and 10.4 before this work.

**A checkpoint is the right answer.** The pause misses 500 to 1,200 events, or 45 to 110 kB. A checkpoint is 22 kB, and the events from it to the end of the pause are 7 to 17 kB.

## Where the seconds went

Real nodes have a period of 240 ms on this channel, and the simulator without a CPU cost has 100 ms. Both were traced.

| Step | Time | Cause |
| --- | --- | --- |
| Until the stream starts | 0.2 to 1.5 | Lost requests and offers, and the wait for a new checkpoint |
| The checkpoint | 1.2 for the first returner, up to 9 behind others | The stream had 25 to 130 symbols of 380 bytes per second. The least charge made turns fill the scheduler, and each short symbol was charged twice its airtime. |
| Following it | 1.2, or never | [Bug 3400](bugs/bug-3400-unknown-epoch-resets-the-decoder.md) kept resetting the decoder, and only 40% of the pulls were answered. The member then needed another checkpoint. |
| The first payment | 2 more per lost carry request | Not changed |

The wrong guess was that the stream's rate alone mattered. Longer symbols alone left the slowest arrival at 6 to 16.

## Each change

The load ran for 14 s. Each row lacks one change of a build with symbols of 1,200 bytes and the earlier anchors. Cells are seeds 1 and 2.

| Build | Median arrival | Slowest arrival |
| --- | --- | --- |
| All | 3.1, 3.0 | 7.6, 6.0 |
| Events are not spaced 3 ms during a stream | 7.4, 5.9 | 8.6, 11.0 |
| Turns keep the least charge (with the changes of the next table) | 5.8, 5.4 | 8.1, 7.2 |
| Symbols of 400 bytes | 4.3, 4.1 | 5.7, 7.3 |
| Symbols of 800 bytes (**chosen**) | 2.4, 2.8 | 3.5, 4.7 |
| A solution of an unknown epoch resets the decoder | 2.9, 3.7 | 7.7, 8.0 |
| Without the fix of bug 3401 | 2.5, 3.0 | 4.9, 4.6 |
| Without the fix of bug 3402 | 3.6, 2.7 | 5.9, 4.7 |

| Added to the chosen row, seeds 3 and 4 | Median arrival | Slowest arrival |
| --- | --- | --- |
| Nothing | 3.2, 3.5 | 7.8, 5.5 |
| A member that answers a query is no server | 3.2, 3.5 | 4.7, 5.5 |
| That, and three earlier rosters in the anchors (**chosen**) | 2.7, 3.1 | 3.5, 3.9 |
| Those, and 48 events per blocking pull after a checkpoint | 2.8, 3.6 | 4.2, 5.1 |

The slowest arrival of one build varies by about 2 s between seeds. Ignoring a failed signature check where the event names an ordered parent gained nothing, and is not in the code.

## Result and cost

| The bug's scenario, seeds 1 to 3 | Median arrival | Slowest arrival | p50 | p99 | Unaffected p99 |
| --- | --- | --- | --- | --- | --- |
| Release 0.5.0 | 9.5, 10.6, 9.1 | 15.6, 16.8, 13.1 | 0.57, 0.53, 0.52 | 1.9, 10.1, 4.8 | 1.0, 1.3, 1.1 |
| Before | 9.2, 7.6, 6.1 | 12.5, 11.2, 10.4 | 0.54, 0.52, 0.55 | 1.4, 1.0, 3.3 | 1.0, 1.0, 1.1 |
| After | 2.5, 2.7, 2.6 | 4.2, 4.5, 4.9 | 0.69, 0.77, 0.82 | 2.0, 1.7, 2.3 | 1.4, 1.6, 1.7 |

Seeds 1 and 2 were used for tuning, and so was seed 3 with a shorter load.

The cost is the longer period while a member syncs, which real nodes have anyway, and more collisions beside the faster stream. The slowest unaffected payments fall in the second in which the period changes.

## Why it was undone

The whole change failed four tests of the full suite. A build with a switch for each part found one part behind each of three.

| Test | With the part | Without | Part |
| --- | --- | --- | --- |
| Sixteen busy customers, seed 3: p99 | 5.5 | 1.9 | The fix of bug 3402 |
| Batched reads on a contended channel: p99 | 1.55 | Under 1.5 | Three earlier rosters in the anchors |
| A flood of forks by 26 of 80, seed 5 | No convergence in 25 s | p99 10.4 | Turns lose the least charge |
| `every_phone_sees_every_expense_although_only_two_are_ever_awake` | A phone lacks an expense after a kill | Passes | None: [bug 3680](bugs/bug-3680-restarted-voter-did-not-sync.md) failed one seed in twelve without the change |

Without the first two parts, and with the third only from 3.2 Mbit/s on, the tests of bug 426 and of a large renewal failed instead. No failure was traced, and each is one seed, so a part
may only have redrawn its run. The passing seeds would then hide those weaknesses.

Other runs of the whole change, at `dda08b6e`:

- `dishonest_recovery` had a p99 of 31 on one of nine new seeds, and 3.9 to 7.4 on the others. Three had a false suspension. `pocketed`'s arrivals took up to 15.
- On real processes, alternating with 0.5.0 on three seeds, p99 was 1.01, 0.91 and 0.91 against 1.00, 0.92 and 0.91 in `peak`; 1.25, 1.33 and 1.10 against 1.73, 1.47 and 1.59 in `contention`, with one stall of 5.9;
  and 1.90, 1.42 and 1.65 against 1.56, 1.76 and 1.50 in `failure_at_peak`. There the median arrival fell from 4.7 to 5.4 to 2.3 to 4.3.

The next attempt should take only the parts that act on a fast channel, which gave most of the gain and leave the runs at 1 Mbit/s unchanged.

## `mass_return`

| Build | Backlog on seeds 8830001 to 8830003 |
| --- | --- |
| Before | 30, 20, 27 |
| With the fix of [bug 3403](bugs/bug-3403-returner-asked-for-relays.md) | 38, 22, 20 |
| With that of [bug 3404](bugs/bug-3404-synced-events-had-other-bytes.md) too | 21, 20, 28 |

Both bugs caused runs of over 30 s, but the typical run is unchanged. In it, a sync ends at the server's height although the stalled group has about 60 kB of unordered events. Each returner then pulls those,
and the answers leave the stream 5 to 15 kB/s. These options ran on seeds 1 to 3 with the pause at 2 s, and neither is in the code:

| Option | Backlog |
| --- | --- |
| None | 20.5, 23.1, 24.9 |
| While others return and the server's height stands still, a sync continues until an offer without data | 21.5, 18.8, 19.7 |
| That, and no pulls meanwhile | 25.1, 27.3, 25.6 |

The second row is worth more seeds.

## `mesh` did not regress

Its formation missed 45 s on one of seeds 8830001 to 8830003, where release 0.5.0 held. On eight seeds, 0.5.0 took 36.8 to 49.4 (mean 41.6, two misses), and the later code 39.8 to 47.0 (mean 44.1, three misses, one false suspension).
That difference is within the noise, although eight seeds do not exclude it. The founder needs 15 to 22 s to order the joins, and each further epoch takes 5 s. The roster then grows in four epochs, or in five if a checkpoint starts
when only some new voters have had an event ordered. That choice is the ledger's, so it cannot change within this format version.
