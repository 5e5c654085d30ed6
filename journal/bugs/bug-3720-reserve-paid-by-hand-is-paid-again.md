# Bug 3720: a reserve that the operator had paid by hand was paid again

- **Found by** a developer, a model, by reading the guide after the fix of bug 2741.
- **Symptom.** The final batch reserved 5.00 from each of two members, and told the operator to decide from `huddle export --all`. The operator paid the bystander.
  When a statement with the list of transfers arrived, the next `--final` paid that member 5.00 too. The remedy for a double draw that several accounts may bear also was a payment outside the journal.
- **Cause.** No command could record the decision, so the journal lacked a payment. The guide only warned of that.
- **Fix.** `payout --final --reserve-limit GROUP_ID:KEY=AMOUNT` records how much an account bears, and the batch pays the rest. The guide and the notices no longer ask for any other payment.
- **Tests.** `decided_reserve_is_not_paid_again_when_a_statement_lists_the_transfers`, `batch_pays_the_account_that_does_not_bear_a_double_draw`, and
  `reserve_that_the_operator_has_decided_is_paid_once` on random logs.
- **Cost.** One option, and one field in a batch that has a limit. `settle` still shows the value as disputed. Nothing can detect a payment that the operator makes against the guide.

| Option | Verdict |
| --- | --- |
| Never pay a reserve once a final batch has named it | A statement with the list could no longer release it. |
| Remove the advice to decide | Beyond 4,096 transfers the value would never be paid. |
| Record each payment that was made by hand | The operator can pay and forget the record, which is the same bug. |
| Record an amount to release | If later files shrink the reserve, the same amount is released from the rest, and may exceed what is owed. |
| **Record the most that the account bears** | Chosen. A bound is idempotent, and later files can only confirm or lower it. |

**Wrong guess.** The random test first expected truthful limits to pay exactly what the list would. But the totals and the list can charge different recipients of the founder's payments, and a limit does not lower a `NOT PAID` amount.
