# Bug 272: two stray quotes still dropped rows

- **Found by** the operator tester, a model. No release had the first case.
- **Symptom.** One of three rows was issued with status 0 if the amounts had a no-break space before `€`, or if the first quote was in the header.
- **Cause.** The fix of bug 260 recognized fewer amounts than the parser accepts: only ASCII digits, and three bytes of unit. The header was not checked.
- **Fix.** The check accepts any script's digits and spaces and the currency's own units, and covers the header. Two quotes in one line could also
  make the next column's number the amount, so a short row that has another amount without its quotes is refused.
- **Tests.** `stray_quotes_are_refused_for_every_notation_of_an_amount` and `stray_quotes_in_any_two_cells_never_change_the_required_column`.
- **Cost.** A title of several lines is refused if a later line reads as a row. The limit of bug 260 for lists of names applies to their header too.
