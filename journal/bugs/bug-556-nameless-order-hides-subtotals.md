# Bug 556: one order without a name let every unlabeled subtotal pass

- **Found by** the operator tester, a model.
- **Symptom.** A sheet with orders of 390.00 and three subtotals issued 780.00, with status 0.
- **Cause.** An empty cell marked sums only if every row that had it was a sum.
- **Fix.** Rows with that empty cell that are no sum, or that a later sum includes, count as orders, and the others are judged as before. An empty cell
  that at least half of the orders have marks nothing.
- **Test.** Four more sheets in `deleting_the_rows_that_refusals_name_leaves_exactly_the_orders`. One came from `orders_that_resemble_subtotals_are_issued`,
  where it required this bug: its unlabeled sum was issued only because another row had no name.
- **Cost.** Of 1,500 generated lists of 20 or 200 orders, of which 1 to 40 have no name, 18 are refused with the row, and 5 were before. With unlabeled
  subtotals added, none is issued, and 952 were before.
