# Bug 551: an order list with one empty name was refused as having a total

- **Found by** the tester of the money fixes, a model; no release had it.
- **Symptom.** 23 of 100 lists of 200 orders at three prices were refused.
- **Cause.** The fix of bug 250 took any unlabeled row that equals the sum of two neighbors for a subtotal.
- **Fix.** Unlabeled rows are sums only if each covers every row since the previous one or the sheet's edge, or if one has an amount that no order has. None of the 100 lists is refused.
- **Test.** `unlabeled_order_at_a_common_price_is_issued`.
- **Cost.** An unlabeled subtotal of only some of the rows above it is issued if an order has the same amount.
