# Bug 1210: a paid id read `never_ordered` on another device

- **Found by** the device simulation, with seed 20559. No release had it.
- **Symptom.** A customer paid an id. Another device of its key signed the same id with another ticket, the stall dissolved first, and that device read `failed`.
- **Cause.** A stall that gives a request no record looked up only the request, and not its purchase.
- **Fix.** It answers `repeated_id` with the purchase's first result, and a statement confirms such a receipt. The customer keeps sending the request after
  such a share, as in [bug 1021](bug-1021-never-ordered-result-needs-the-request.md). A closed ticket repeats only results from before its closing, which leaves
  [bug 1213](bug-1213-closed-ticket-misses-later-payment.md).
- **Tests.** `request_at_a_dissolved_stall_repeats_the_result_of_its_purchase`, `request_with_a_closed_ticket_repeats_an_earlier_result_and_keeps_its_own` and
  `dissolved_stall_repeats_the_result_of_a_paid_purchase_although_its_first_shares_are_lost`.
