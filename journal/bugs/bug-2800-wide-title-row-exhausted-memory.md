# Bug 2800: one wide title row made a CSV file of 205 kB need 2.5 GiB

- **Found by** the tester of the fixes to operator files, a model, on real processes.
- **Symptom.** Memory grew with the widest row times the number of rows, within the limits of bug 2231.
- **Cause.** `into_records` clones the reader's buffer of cell bounds for each row.
- **Fix.** Each row is copied from one buffer, with at most 1,025 cells.
- **Test.** `wide_row_costs_no_memory_for_later_rows_and_is_refused_below_the_header`.
