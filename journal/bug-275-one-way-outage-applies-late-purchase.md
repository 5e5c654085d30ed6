# Bug 275: a one-way outage defeats the quorum check of a purchase

- **Found by** the core tester, a model. Release 0.3.0 has it too.
- **Symptom.** Two of four staff send but do not receive. A purchase with a timeout of 5 s, submitted 4 to 6 s into that outage, applied
  30 s later. The status reported no needed voters meanwhile.
- **Cause.** Any frame counted as presence, and a voter that receives nothing still sends probes.
- **Fix.** Frames count only if a quorum's events also descend from an event that the carrier created at most two carrier delays (each a
  round trip and a gossip period) before the request. Otherwise it needs answers to a clock query. In a stall that unheard voters do not
  explain, the status also lists those that have created no event for 2 s although the creation rule asks for one.
- **Cost.** None that shows over seeds 1 to 4 of `busy_stall`: the mean p50 was 0.95 s before and 0.94 s after.
- **Failed attempt.** Requiring an event from after the request passed both tests below. But that p50 rose to 1.43 s, and
  `four_tills_carry_the_purchases_of_a_few_busy_customers` failed with a p99 of 2.1 s against its limit of 2 s.
- **What remains.** A one-way outage of a busy stall that starts within two carrier delays before the request, about 0.3 to 0.6 s on the
  simulated radio. The argument of bug 229 does not cover this: the attempt above closes it, at that cost.
- **Tests.** `purchase_lapses_while_voters_of_its_quorum_send_but_do_not_receive`.
  `purchase_lapses_if_a_one_way_outage_of_a_busy_stall_has_just_started` is expected to fail.

## Undone, so the bug is open

The fix and its tests are in commit `c0692e8`. [Bug 558](bug-558-purchase-after-a-rejected-payment-failed-as-overlap.md) has the reason.
