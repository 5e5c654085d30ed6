# Bug 229: a purchase applies after its deadline if the quorum was lost

- **Found by** the leads tester, a model, from the documents' limits.
- **Symptom.** Two of four staff go out of range as a purchase is sent. It applies when they return, 60 s after a timeout of 5 s.
- **Cause.** The ledger judges a purchase by the event that carries it, and a voter carried it without a quorum. The payer's own check
  could be 1.5 s old, and did not cover its retries.
- **Fix.** A carrier holds a purchase until it has heard a quorum since the request arrived, by gossip or by its own clock query, or
  until the deadline has passed. A purchase that reaches a stall without a quorum now lapses unless the quorum returns in time. A
  voter signs its own purchase only once it has heard a quorum since the submission. No format changes.
- **Measured.** Four voters on a simulated lossless link of 10 ms, with the outage starting at steps of 20 ms around the purchase:

  | Time since the previous purchase | Steps with a late purchase, before | After | Latency before | After |
  | --- | --- | --- | --- | --- |
  | 0.1 s | 9 | 2 | 80 ms | 90 ms |
  | 1 s | 53 | 2 | 80 ms | 90 ms |
  | 30 s | 3 | 3 | 80 ms | 130 ms |

  For a lone purchase at an idle stall the interval therefore only moves. The tester's script passes on real nodes.
- **Cost.** With several voters, a round trip at an idle stall and up to one gossip period at a busy one. A sole till waits for nobody.
  Over seeds 1 to 6 of `busy_stall`, the mean p50 rose from 0.83 to 0.95 s and the mean p99 from 4.9 to 5.6 s.
- **Failed attempt.** At first, backups took over from a carrier that was waiting, and a busy carrier queried after one delay. That p99 was 12.8 s.
- **What remains.** An outage that starts between the carrier's check and the first final result. No rule excludes it. Take a run in
  which a voter reports the purchase as applied in time, and is then cut off. Take another in which it is cut off just before the last
  events that it needs arrive. It has signed the same events in both, so the others cannot tell the runs apart, and must apply the
  purchase in both, however late.
- **Option not built.** The ledger could hold a purchase until a quorum's later events are ordered, and judge it by their time. An outage
  can interrupt the ordering of those events just as well, so the same interval of one ordering remains. It would cost a block per
  purchase and new ledger state.
- **Second fix.** Staff devices show such a sale as late, and its seller refunds it: see [late-sales.md](../late-sales.md).
- **Tests.** In `huddle-engine/tests/engine/purchases/deadlines.rs`: `purchase_that_no_quorum_saw_before_its_deadline_lapses`,
  `own_purchase_of_a_voter_that_has_just_lost_its_quorum_lapses` and
  `purchase_that_arrives_after_the_loss_of_the_quorum_applies_only_if_that_returns_in_time`.
  `purchase_whose_ordering_an_outage_interrupts_is_late_wherever_it_was_not_shown_in_time` tests the second fix.

## Customers without a ledger

The first fix at first did not cover sale requests, and the tester's script failed again. With the carrier's clock query it passed, but 60 s of `market` went from p99 1.9 to 2.1 s
to 2.8 to 3.8 s, and `arena` from 10 to 27 s. The ledger now holds a request until a quorum has ordered, timely events that descend from it: the option above that was not built.
[Small stalls](../small-stalls.md#the-quorum-check-of-bug-229) has the comparison. Tests: `huddle-ledger/tests/ledger/sale_witnesses.rs` and `request_that_reaches_no_quorum_before_its_deadline_lapses`.

The limit's test, `late_payment_of_the_printed_code_of_several_voters_is_refunded`, is expected to fail.
