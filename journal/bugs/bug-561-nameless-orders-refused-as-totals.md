# Bug 561: long order lists were refused for a coincidental sum

- **Found by** the tester of the CSV fixes, a model. The fix of bug 556 caused it, and was never released.
- **Symptom.** 23 of 40 lists of 500 orders, a fifth of them without a name, were refused. The error first advised deleting real orders.
- **Cause.** Of the rows without a name, only those that were sums were judged, and one amount that no other row had sufficed. Among 100 such orders, chance
  often provides one.
- **Fix.** With ten or more orders without a name, such an amount counts only if the sums cover half of the rows, if a sum is over twice the largest order, or
  if the other rows predict fewer than 0.05 such coincidences. The error now advises deletion only for a row that is no order. None of the 40 lists is refused.
- **Failed attempt.** Applying the estimate to any number of orders without a name let short lists with one subtotal pass.
- **Test.** `coincidental_sum_among_many_unlabeled_orders_is_issued_and_a_large_subtotal_is_refused`.
- **Cost, still open.** A single small unlabeled subtotal in such a list looks like an order, and is issued, as before the fix of bug 556.
  `small_subtotal_among_many_unlabeled_orders_is_refused` is expected to fail.

Refusals among 450 generated lists of 20, 100 or 500 orders, of which 5, 20 or 40% have no name and 10% a custom amount:

| Unlabeled subtotals | Before | After |
| --- | --- | --- |
| None | 115 | 15 |
| Of every group | 437 | 437 |
| Of the groups in the first 70% of the orders | 442 | 442 |
| Of one group | 422 | 340 |

## Closed

The detector is deleted. A doubtful file needs [control totals](../order-files.md). Test: `subtotal_of_any_length_among_many_unlabeled_orders_is_never_issued`.
