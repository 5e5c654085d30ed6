# Where a node's CPU time goes, on a crowded channel

A peak group of 80 takes 3.4 cores, against 0.67 for its signatures alone, and a site has 60,000 quiet nodes. This round cut about 6% of an idle node's time,
and nothing measurable at peak. **The profile is flat, and what remains is the number of events and of wake-ups.** Earlier steps are in [node-cost.md](node-cost.md).

## Method

Real processes ran on 8 to 10 cores at high priority, on a 32-vCPU virtual machine with a load average of 150 to 450 and no hardware counters. The builds were incremental
release builds with frame pointers, which inline less than a normal one. Two builds shared each run, on alternate nodes, and then swapped nodes. Each cell is one run.

## Profiles

Percent of the samples. The channels are `site/one_channel.toml` with 10 groups and no peak group, and with 12 groups and one.

| | `peak.toml` | Kitty, mostly idle | Kitty beside a peak group |
| --- | --- | --- | --- |
| Percent of a core, while sampled | 4.6 | 0.37 | 1.1 |
| Syncs per second | | 0.2 | 3.1 |
| Signatures | 17 | 2 | 18 |
| Reading gossip frames | 18 | 3 | 22, with some signatures |
| Inserting, ordering and executing events | 24 | 1 | 16 |
| The link, for own and overheard frames | 2 | 12 | 7 |
| The engine's other steps | 9 | 29 | 13 |
| Kernel, which the rows above partly include | 7 | 21 | 11 |

The third column includes the changes below. In the second, the emulator and the harness took 8% of the samples.

- **An idle member wakes 17 times per second, for about 190 µs each.** By the code, each of its group's frames wakes it twice, because the emulator sends it ahead of
  its arrival. The headers of other groups wake it about four times per second.
- **Overheard frames are no hot spot.** The guess that a peak group's frames dominate its neighbors' time was wrong: their own events do.

## Changes

| Change | Share of the profile before: peak, idle |
| --- | --- |
| The DAG lists its payload events, so no step scans all events for one | 0.3%, 3.6% |
| The check for voters out of range runs when a ping is due, and otherwise once per second | 1.4%, 3.9% |
| A recent message shows a voter as present without three lookups in gossip | 0, 1.1% |
| The search for a tip's header starts at the end | 0, 1.0% |
| A cached vote records whether it commits, and a pass counts the seen voters first | 2.1%, 0 |
| The signature batch keeps its buffers | Part of the allocator's 12% |

They were not timed separately. Together:

| Median percent of a core | Before | After | Swapped: before | After |
| --- | --- | --- | --- | --- |
| Idle members, 78 of each build | 0.305 | 0.284 | 0.345 | 0.325 |
| `peak.toml`, 40 of each | 4.92 | 4.83 | 5.17 | 5.11 |

The means at peak changed by -5% and +1%, so that gain is within the noise. Simulations of a kitty, `peak`, `multi_hop`, `dishonest` and `pocketed` wrote the same history and report,
in 7, 6, 2, 7 and 4% less user time. The range check alone can change behavior: a voter whose monitoring ends after its ping time is pinged up to 1 s later.

The tests for a quiet group also read only the payload events now. One of them was 1.2% of the third profile. That change came later, and was not timed.

## What gained nothing, or was not built

| Attempt | Result |
| --- | --- |
| glibc with 512 cached chunks per size and no fast bins | 4.43% against 4.44% at peak. The allocator's 12% is presumably cache misses, as with mimalloc. |
| One arena with huge pages | 4.38% against 4.44%, with a higher mean |
| Linking with `--icf=all` | The code did not shrink. |
| Decompressed keys in a batch; not built | About 2%. The library takes none, so it needs a batch equation of our own. |
| Parsing a compact event once, not twice and an encoding; not built | At most 2.8% |
| Medians of the channel's estimate only after a new report; not built | At most 5.7% of an idle node |

## Events per roster change

A simulated kitty of 30 at 6 Mbit/s, traced event by event:

| Episode | Events | Blocks |
| --- | --- | --- |
| A payment | 85 to 230 | 3 to 7 |
| A leave, or a sleep with notice | 480 | 14 to 19 |
| A join or a wake | 570 to 760 | 20 to 27 |

A voter creates about one event per 100 ms, and a block orders one per voter. A change takes 1.6 to 2.5 s, so its events follow from its sequence of orderings, which the
ledger's rules set. Two parts do not:

- **A server requests a checkpoint for the returner,** once the journal exceeds 2 kB per voter and the snapshot. That takes 210 to 270 events, and the `Resume` causes
  another checkpoint a second later. The rule compares bytes only. A variant weighted an idle group's checkpoint four times at 6 Mbit/s, and once below 3 Mbit/s.

  | Run | Events | Bytes | Slowest arrival |
  | --- | --- | --- | --- |
  | One kitty, 300 s, seeds 11 and 13 | The same | The same | The same |
  | Seed 12 | 11,088 to 9,437 | -7% | 0.95 to 1.28 s |
  | With six neighbors, 240 s, formation included, seed 21 | 16,235 to 16,003 | +3% | The same |
  | Seed 22 | 12,591 to 12,194 | +1% | 0.97 to 0.75 s |

  **It was not kept.** It gains 4% of the events on average, moves airtime into catch-up, which is what congests a crowded channel, and was not scored on one.
- **A voter's barrier wakes an idle group with a checkpoint request,** about 150 events more than a payment. A group that defers suspensions already uses an item without
  effect, and on a site's channels most do. An empty silence report would serve the others. It was not built.

Slower turns during a change are in [quiet-groups.md](quiet-groups.md#roster-changes-on-a-fast-channel).

## Memory at peak

One node's 40.4 MB were 15.5 MB of its own, 23.3 MB of the binary's clean pages, which all nodes of a machine share, and 2 MB of libraries. Its proportional set was 15.8 MB.
The binary's code and constants grew from 22.5 MB in release 0.4.1 to 29.4 in 0.5.0 and 31.4 now, and about three quarters of them are resident, presumably because a page fault maps
its neighbors too. That accounts for the growth from 35 MB. Of 25 MB of functions, 10 are instances of the standard library's generics, and about 3.5 are serde's.
**The limit of 32 MB is still missed.** It needs a smaller binary, or its hot functions in adjacent pages.
