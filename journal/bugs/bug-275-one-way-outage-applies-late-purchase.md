# Bug 275: a one-way outage defeated the quorum check of a purchase

- **Found by** the core tester, a model. Release 0.3.0 has it too.
- **Symptom.** Two of four staff send but do not receive. A purchase with a timeout of 5 s, submitted 4 to 6 s into that outage, applied
  30 s later. The status reported no needed voters meanwhile.
- **Cause.** Any frame counted as presence, and a voter that receives nothing still sends probes.
- **Fix.** Frames count only if the carrier has ordered an event within four carrier delays (each a round trip and a gossip period), and
  has ordered an own event that it created since the last longer gap. Otherwise it needs answers to a clock query. If unheard voters do not
  explain a stall, the status also lists those that have created no event for 2 s although the creation rule asks for one.
- **Backups.** A carrier now waits for its query more often. So its backups also count its messages as presence, and drop a request that an
  event carries without a query of their own.
- **Cost,** in the simulator:

  | Measure | Seeds | Before | After |
  | --- | --- | --- | --- |
  | `busy_stall`, mean p50 | 12 | 0.95 s | 0.97 s |
  | `busy_stall`, mean and range of p99; no run rejected a transfer | 12 | 10.7 s, 2.9 to 37 s | 10.6 s, 3.5 to 25 s |
  | `market`, p50 | 2 | 3.4 and 2.9 s | 4.9 and 3.6 s |
  | `market`, p99 | 2 | 28 and 52 s | 59 and 53 s |
  | `market`, rejected transfers | 2 | 0 and 19 | 17 and 13 |
  | `market`, clock queries | 2 | 9,571 and 9,549 | 11,144 and 10,935 |
  | Mean bytes of a purchase at four idle tills | 16 | 11,027 | 10,397 |

- **Cost,** on real nodes, as a tester of the fix, a model, measured it. Four staff served four customers for 60 s, and every purchase applied.
  The builds are `cdc6b28` and `1f7a073`, which also differ in other fixes.

  | Fault | Runs per build | p50 before, after | p90 before, after | Runs with `needed_voter_count` > 0 before, after |
  | --- | --- | --- | --- | --- |
  | None | 1 | 0.7, 0.8 s | 1.1, 1.4 s | 0, 0 |
  | Inbound outage | 1 | 1.1, 1.2 s | 1.5, 1.9 s | 0, 1 |
  | Kill, with 40% loss | 3 | 1.8 to 2.2, 2.5 to 2.6 s | 2.9 to 3.7, 4.4 to 4.8 s | 0, 3 (15 of 2,272 customer statuses) |

  On `shared_unicast` both builds vary too much to compare, with a p50 of 2 to 9 s.
- **Failed attempts.**
  - Requiring that a quorum cites an event from after the request raised the p50 of `busy_stall` to 1.43 s.
  - Commit `c0692e8` required that of an event from at most two carrier delays before it. Seed 922193651 of `busy_stall` then had a p99 of 95 s and
    2,954 rejected transfers. With the present fix it has 9.9 s and none.
  - Any recently ordered event is no proof: after an idle period, a minority's new events can complete the ordering of old ones.
- **What remains.** A purchase that arrives within four carrier delays, about 0.7 to 1.2 s on the simulated radio, after a one-way outage has
  stopped a busy stall's order. Staff devices show it as late: see [late-sales.md](../late-sales.md).
- **Tests.** `purchase_lapses_while_voters_of_its_quorum_send_but_do_not_receive`. The tester's script passes on real nodes.
  `purchase_at_the_start_of_a_one_way_outage_of_a_busy_stall_lapses_or_is_late` tests the remaining case.
