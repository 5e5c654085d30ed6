# Bug 567: steady transfers to two payees lapsed, and made the ticket unusable in the group

- **Found by** a tester of the fix of bug 558, a model. No release has it.
- **Symptom.** A ticket holder among four voters sent 5 transfers per second to alternating payees, with no fault. 445 of 1,650 applied.
  Later payments failed as `limit_reached`, with over 40.00 left on the ticket.
- **Cause.** The fix of bug 558 signed one such transfer per ordering delay. Once the backlog was 60 s old, each was signed just before its deadline.
  Those that lapsed between applied ones used up the ticket's 64 ranges.
- **Fix.** Transfers no longer wait for each other, which reopens bug 558 for them. They wait only behind a purchase or a draw that can no longer apply,
  and are then signed together. Deposits and refunds still wait: they have no deadline and take no range.
- **Also fixed.** The tester's lead was right. While a purchase waited for a transfer, a second one above the ticket's value superseded it, and both failed
  (5 of 6 tries on real nodes). A purchase that would supersede another is now checked against the funds at submission, as it was before the fix of 558.
- **Tests.** `steady_transfers_to_alternating_payees_apply_and_leave_the_ticket_usable`, `uncovered_purchase_is_refused_before_it_supersedes_a_waiting_one`.
- **Not tried.** Failing a waiting transfer shortly before its deadline would save the ranges, but not the transfers.
- **Cost.** A covered transfer behind a rejected entry can be rejected, as in 0.3.0. Nothing is charged.
