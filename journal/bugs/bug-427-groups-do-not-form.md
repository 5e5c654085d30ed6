# Bug 427: honest groups do not form

**Found by** the scenarios `campsite`, `market` and `multi_hop`. **Still open for six hops**, which can take over 180 s.

**How it showed.** Tens of groups on one channel, and groups over three hops, had not formed after 180 s.

**Causes and fixes.** [Quiet groups](../quiet-groups.md) and [relays](../relays.md) have them. With those changes, on seed 730105002, `campsite` formed in 69 s, `market` in 44 s and
`multi_hop` in 35 s.

**First attempts.** Thirty members over six hops. The members at the end lag behind voters that never fall idle, are admitted while they lag, and are suspended again.

| Attempt | Result |
| --- | --- |
| None | 0 of 4 seeds form in 180 s. Release 0.2.0 has the same result. |
| Over several hops, a first sync request selects 64 ranks. One trace had spent 10 s on ranks that were out of range. | Kept. With it, 3 of 13 runs of four variants formed, in 150 to 172 s. |
| A pull cancels its sender's answer at other servers | No visible gain. Dropped. |
| A voter judges whether it lags by the voters in range, and not by the roster | No visible gain. Dropped. |
| A member that hears no voter does not ask for a vote while the group is busy | 1 of 4 seeds formed, against 1 of 5. Dropped. |
| Non-voters relay for voters | 1 of 4. Kept for [bug 430](bug-430-stuck-campaign-runs.md). |

In those traces, each hop of non-voters added 10 s or more of lag. They follow only by sync, and often from a neighbor that lags too, because ranks ignore heights. The roster therefore grows by one member in about 6 s.

**Three hops.** The same lag gives 40 members over three hops a long tail. The test of that had one seed, and failed when an unrelated change drew its run again.
All of these runs formed. Durations are rounded to seconds.

| Build | Seeds | Over 45 s | Longest |
| --- | --- | --- | --- |
| 0.3.0 | 0 to 119 | 4 | 110 s |
| `9c67e61` | 0 to 119 | 10 | 157 s |
| `9c67e61` | 0 to 39 | 4 | 157 s |
| Without the relays by non-voters that bug 430 needs. The traced runs had at most 140 per second, and mostly under 20. | 0 to 39 | 3 | 57 s |
| Those relays only in spare airtime. Dropped. | 0 to 39 | 5 | 70 s |
| No such relay for a voter whose neighbor reports a path. Dropped. | 0 to 79 | 7 | 155 s |
| Backfill without bursts. Dropped. | 0 to 39 | 6 | 102 s |

## Traced causes

A model traced each node's height and airtime per class, once per second. In the slow runs the nodes' charged airtime added up to 110% to 170% of the channel.

| Cause | Fix |
| --- | --- |
| A server priced a new checkpoint without the unordered events, which over several hops cost more than a checkpoint. It then always awaited the next. One member got nothing for over 50 s, in a build that ignored its buffer. | Both prices include those events, and a pending or half received checkpoint is kept. |
| A joiner asked for a vote right after a checkpoint, which clears its backlog, or when a neighbor's old ledger looked idle. | It must be level with the voters that it hears. One that has heard none waits up to 100 s. |
| Members beyond the voters' range pulled and synced old blocks from each other. The test for hearing no voter never held for them. | They do not pull, and sync at an equal part of the guaranteed airtime. |
| Stalled voters fetched the same events by pulls and by sync. One had verified 2 events from its streams after about 70 s. | Pulls that make progress postpone the sync. |
| Pulls were repeated after a round trip of 250 ms, each to another server, while the answers were queued. | The interval is one frame of each voter in range, and a pull replaces its sender's answer at every server. |
| Floods that announce skipped events took a fifth of a 250 kbit/s channel. | Their delay follows from their airtime. |
| An event with whole hashes that verified before its parent kept an incomplete vector clock, by which later compact events were misread. | The parent's arrival completes the clocks of its descendants. |
| A relayed event of a later epoch made the next pull ask for explicit events. After a checkpoint, pulls named no server. | Only an answer does that. A pull may name a neighbor's claimed voter id. |

The fixes were measured together, in the simulator.

| Case | Before | After |
| --- | --- | --- |
| 40 members, three hops | Median 26 s; 2 of 12 seeds over 45 s, at most 157 s | Median 29 s; 0 of 20 over 45 s, at most 39 s |
| 30 members, six hops | 258, 349 and 435 s | 108 to 183 s on 6 seeds. A slightly earlier build: 6 of 8 within 180 s, and one over 240 s. |

`campsite` and `market` were not run again, and no case was run on real processes.

**Costs.** Over several hops, a fork that a checkpoint skipped is first announced after up to 2 minutes instead of 4 s. A member that hears no voter follows some seconds later, and after
a start in a group that is never idle it can take 100 s longer to become current and pay, unless the group has customers ([bug 479](bug-479-voter-behind-a-customer-waits.md)).

**What remains.** Over six hops, voters at the end of the line are still suspended and admitted again, and each step of the roster takes 5 to 15 s.

| Further attempt | Result |
| --- | --- |
| A server ignores the requester's buffer | 2 of 12 three-hop seeds over 45 s, against 0 of 8. Dropped. |
| The corrected price on every medium | It changed 4 of 24 runs on a slow `shared_unicast` channel, each to a higher p99. Limited to several hops. |
| Relays pass on unverified events | p99 over six hops fell from 12 s to 8 s, but a forger could get honest relays suspected. Dropped. |
| A member that is behind serves no unsigned request; a larger factor for hidden senders | No clear gain. Dropped. |

**Tests.** `group_forms_over_three_broadcast_hops` again requires 45 s, now of each of five seeds.
`event_that_arrives_before_its_parent_gets_that_parents_ancestry` and `forty_stalls_form_at_once_on_one_channel` pass.

## Six hops again

In a trace of seed 1 the roster grew by one or two voters every 4 to 14 s, and the members beyond its range were 25 to 40 s behind. Each step orders a `Resume` and then a checkpoint, at a latency of about 8 s.

| Seeds 1 to 9, simulated | Formation: median and longest | Suspensions of present voters |
| --- | --- | --- |
| `da87f10c` | 152 s; one seed over 300 s | 30 in 8 runs |
| With the silence timeout of [bug 3182](bug-3182-hub-wakes-no-idle-voter.md), the probes of [bug 1176](bug-1176-joiners-slow-a-shared-unicast-channel.md) and the distances of [bug 1171](bug-1171-relays-miss-an-event.md) | 151 s, 193 s | 14 |
| Also that bug's longer queue. Kept. | 143 s, 174 s | 6 |
| Failed, without that queue: every member beyond the voters' range routes its carry requests at once | 188 s; one seed over 300 s | 22 in 8 runs |

The kept build formed within 180 s on each of seeds 1 to 24. One of its nine runs had not converged 60 s after a second of load.
With the fix of [bug 491](bug-491-voters-connected-by-a-customer-order-slowly.md), and that timeout limited to nodes that detect several hops, seeds 6, 9 and 21 take longer. That may be chance.

**Tests.** `thirty_members_form_a_group_over_six_hops_within_180_s_on_most_seeds` requires 10 of 12 seeds. `thirty_members_form_a_group_over_six_hops` runs up to 96, and is expected to fail.
