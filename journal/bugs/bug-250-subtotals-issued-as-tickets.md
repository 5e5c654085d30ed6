# Bugs 250 and 535: subtotals were issued as tickets

- **Found by** the operator tester and the clients tester, both models.
- **Symptom.** Sheets with subtotals issued up to three times their orders, with status 0.
- **Cause.** Each row was judged alone, by a list of words and its neighbors. A grand total sums no adjacent rows once subtotals stand between them.
- **Fix.** `issuer/subtotals.rs` looks for a marker, which is a word or an empty cell, that only sums have. For any other marker than a known word or a
  missing label, those sums must cover the whole sheet. Subtotals under a grand total need no marker. The error names every such row.
- **Tests.** `deleting_the_rows_that_refusals_name_leaves_exactly_the_orders` and `orders_that_resemble_subtotals_are_issued`.
- **Cost.** Of 2,001 generated lists of 3 to 60,000 orders with at most five prices, 5 are refused as totals, and 4 were before.
- **Failed attempt.** Counting groups of one row, or of one price, as evidence refused 13 lists against 4. So subtotals of a single price still pass if they have
  a label with no known word and there is no grand total.
