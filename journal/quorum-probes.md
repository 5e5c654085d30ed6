# Probing the quorum before a roster change

## Problem

The planner reads presence from the order: a `Resume`, or an event after a notice. Both can be signed without a quorum and ordered long after their signer has gone.
Bugs 2401 to 2404 each stopped a group whose members were in range. No simulation showed it, because each ended by bringing every device back.

The device simulation now also ends with only a quorum of the roster (`scenarios/rosters.rs`). Before the fix its five directed cases stalled on 34 of 44 seeds, and its
random sequences stalled too.

## Options

| Option | Result |
| --- | --- |
| Sign `Resume`, `Suspend` and `Leave` only just after an own event or entry was ordered | **Chosen.** No seed stalls. It needs no ledger rule, so it protects running groups. |
| A version-6 rule that counts only voters heard since the request | Not built. It protects only new groups, and an old event can be ordered at any height, so it would need a signed checkpoint per change as evidence. |
| Withhold the signature of a change whose roster is not heard | Not built. A pending checkpoint cannot be cancelled, so one absent joiner would block all checkpoints. |
| Probe only for `Resume` | Not built. Bug 2403 needs no `Resume`, and a delayed `Resume` no longer cancels a `Suspend` that was signed in a minority. |

## Failed attempts

- **A timeout of 3 s at every roster size.** Slow groups repeated their probes. Thirty members formed over six hops on 1 of 12 seeds, where the test requires 4, and 3 of 37
  runs without gossip repair did not converge. On two seeds of `camp`, the worst arrival p99 rose from 8.7 to 10.6 s.
- **A timeout of 10 s, and none for additions to ten voters.** Six hops formed, but 2 of the 37 runs did not converge: voters that were suspended while they watched took
  too long to return.
- **No probe from a current node outside a roster of seven or more.** Those runs converged, but the stuck scenario 7200394, whose roster falls to five, did not. The bound also
  ignored a larger `min_voters`. It is now any roster above both four and `min_voters`: that retains no sleeper, and the ledger sizes its additions by the voters that it has heard.
- **That exemption without a condition.** Old events defeat the ledger's check too ([bug 2832](bugs/bug-2832-old-events-admit-absent-member.md)), so the node must have watched the group order.
- **Watching alone.** On the scoreboard's three seeds the arrival p99 of `pocketed` had risen from 10.0 to 13.6 s, and single runs without gossip repair still did not converge.
  A node that hears a large quorum directly while it orders now needs no probe.

## Costs and limits

- A wake, a sleep or a leave takes one more ordering, and a member without a vote adds a `Barrier` to the log.
- Without a quorum, a leave stays on its device. If that device never meets a quorum, its account stays open.
- A member that vanishes between its probe and the certificate can still be one that the next roster needs.

## Cost to a formation

Seeds 7710001 to 7710003 suggested that probes had slowed the worst formation from 28 to 35 s in `multi_hop`, and from 32 to 43 s in `unicast`. Further seeds show mostly noise. Simulated, in seconds:

| Scenario, seeds | Without probes | With probes |
| --- | --- | --- |
| `multi_hop`, 7710001 to 4, one build with a switch | 30.8, 27.6, 25.9, 35.6 | 35.9, 30.3, 29.0, 26.8 |
| `multi_hop`, 7710004 to 8, release 0.5.0 and `21ebb590` | 31.5, 30.4, 26.5, 25.4, 26.9 | 31.3, 32.9, 28.4, 28.4, 27.3 |
| `unicast`, 7710004 to 6, the same builds | 27.7, 27.6, 27.0 | 22.9, 25.6, 26.6 |

In `multi_hop` the mean grows by about 1 s. A member of the last hop learns of its `Join` after the probe's timeout, and waits 2 to 4 s for a `Barrier`. It has seen nothing else ordered by then, so no
cheaper evidence of a quorum was found. In the slow run of `unicast`, seed 7710002, the last members got their first checkpoint only after 24 to 26 s.

Limiting the airtime that turns leave to a relayed sync to twice its use gave 32.7, 29.8, 29.6 and 34.6 s in the first row, and was dropped.
