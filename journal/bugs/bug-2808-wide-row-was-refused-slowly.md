# Bug 2808: a row of 150,000 multi-line cells took over 30 s to refuse

- **Found by** the tester of the fixes to operator files, a model, on real processes.
- **Symptom.** A file of 1.4 MB kept the reader busy.
- **Cause.** Only the header had a limit, and the search for unclosed quotes is quadratic in a row's cells.
- **Fix.** Each row is cut at the limit before that search.
- **Test.** `wide_row_costs_no_memory_for_later_rows_and_is_refused_below_the_header`.
