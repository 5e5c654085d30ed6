# Bug 538: valid cells of several lines were refused

- **Found by** the operator tester, a model.
- **Symptom.** An address of two lines with commas gave "close its double quote".
- **Cause.** The fix of bug 243 took any line with enough delimiters, and a digit in the amount's column, for a hidden row.
- **Fix.** Ditto marks have their own rule (bug 251). Otherwise a line is a hidden row only if it has an amount there, and no delimiter precedes a space.
- **Test.** `cells_of_several_lines_from_a_csv_writer_are_read_in_any_column`.
