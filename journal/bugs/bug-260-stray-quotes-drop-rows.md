# Bug 260: two stray quotes dropped rows

- **Found by** the tester of the money fixes, a model; no release had it.
- **Symptom.** Sheets of three rows issued one or two with status 0: a note or an amount that starts with a space, and any list of vendors.
- **Cause.** The fix of bug 538 exempted a line if any cell started with a space, and expected an amount in the required column, also if that is `name`.
- **Fix.** `spreadsheet/hidden_rows.rs` has a rule per kind of column. Two lines with an amount are rows, unless a space follows the delimiter at the amount, the row's own
  amount has none, and some line is no valid row. In a list of names, a delimiter without a space in a cell of several lines is a cell boundary. Two lines with a ticket,
  identity or group id are rows. The required cell never has several lines.
- **Tests.** `two_stray_quotes_never_drop_a_row` and `multiline_cell_of_an_order_is_accepted_in_the_issued_file`.
- **Cost.** A vendor's cell such as `Flat 2,12 High St` with a second line is refused, with the row and the cause. So is `12 May,14:00` as a second line if the amount is the first column,
  because it reads as a short row. Of 900 generated valid lists, 19 are refused for that line, which 0.3.0 accepted.
- **Limit.** `Tacos,"best` above `Beer, tent 12"` is byte for byte the valid address of bug 538, and is read as one row. So is a hidden last line with no delimiter.
