# Bug 270: an honest payee bore a double draw, and the accomplice was paid

- **Found by** the operator tester, a model.
- **Symptom.** A cheat paid an accomplice 30.00 from a ticket drawn twice. Although the statement was complete, `settle` withheld 30.00 from
  an honest payee instead: if its payer had got a refund to a top-up, or if 0.01 from the accomplice had reached that payer through another customer.
- **Cause.** A refund to the balance counted as money of unknown origin. An account that held any suspect value made all of its payments suspect.
  Suspect payments then bore the dispute by account id.
- **Fix.** One maximum flow carries the double-drawn value along the proven payments, net of refunds and repayments, to the nearest accounts that still
  hold received funds. Only that much is suspect. Unproven credits count only beyond the account's unproven debits, which cancels refunds, also
  those that staff sign and those older than the 32 that an account lists.
- **Rejected.** Limiting each payment to its payer's suspect total: parallel paths and cycles multiply 0.01 again.
- **Limit.** In the second case the payee gets 29.99, and the tester's script expects 30.00. The payee holds the 0.01 that was drawn twice. Its files equal those of a
  second accomplice, so exempting it would let a cheat move any amount to the vendor's honest sales through more accounts (bug 217). The flow ignores the order of payments.
- **Cost.** What the cheat itself received is now suspect first. On random graphs of 180,000 edges, the most that a statement holds, the flow took 0.3 s
  with 600 accounts and 1.8 s with 50,000 (test profile, loaded machine).
- **Regressions.** The fix caused bugs 276 and 277.
- **Tests.** `refunds_to_a_balance_expose_no_later_payment_to_a_dispute`, `payment_that_is_refunded_or_paid_back_exposes_no_other_to_a_dispute`,
  `customers_bear_no_more_than_an_accomplice_paid_them_despite_parallel_paths_and_cycles`, `flow_equals_the_minimum_cut`.
