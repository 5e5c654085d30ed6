# Bugs 251 and 535: two ditto marks dropped rows that omit an empty last cell

- **Found by** the operator tester and the clients tester, both models.
- **Symptom.** Four orders gave three tickets with status 0.
- **Cause.** The fix of bug 243 recognized a hidden row by its number of cells.
- **Fix.** A ditto mark is a quote that is a whole cell, so the text between two of them starts and ends with a cell boundary. The reader tests that. It also
  finds two marks in one row, which shifted the later cells.
- **Test.** `two_ditto_marks_never_drop_a_row_or_shift_a_cell`.
