# Bug 427: honest groups do not form

**Found by** the scenarios `campsite`, `market` and `multi_hop`. **Still open for six hops.**

**How it showed.** Tens of groups on one channel, and groups over three hops, had not formed after 180 s.

**Causes and fixes.** [Quiet groups](quiet-groups.md) and [relays](relays.md) have them. With those changes, on seed 730105002, `campsite` formed in 69 s, `market` in 44 s and
`multi_hop` in 35 s.

**What remains.** Thirty members over six hops. The members at the end lag behind voters that never fall idle, are admitted while they lag, and are suspended again.

| Attempt | Result |
| --- | --- |
| None | 0 of 4 seeds form in 180 s. Release 0.2.0 has the same result. |
| Over several hops, a first sync request selects 64 ranks. One trace had spent 10 s on ranks that were out of range. | Kept. With it, 3 of 13 runs of four variants formed, in 150 to 172 s. |
| A pull cancels its sender's answer at other servers | No visible gain. Dropped. |
| A voter judges whether it lags by the voters in range, and not by the roster | No visible gain. Dropped. |
| A member that hears no voter does not ask for a vote while the group is busy | 1 of 4 seeds formed, against 1 of 5. Dropped. |
| Non-voters relay for voters | 1 of 4. Kept for [bug 430](bug-430-stuck-campaign-runs.md). |

In those traces, each hop of non-voters added 10 s or more of lag. They follow only by sync, and often from a neighbor that lags too, because ranks ignore heights. The roster therefore grows by one member in about 6 s.

**Tests.** `forty_stalls_form_at_once_on_one_channel` passes. `thirty_members_form_a_group_over_six_hops` is expected to fail.
