# Bug 580: a table's rule, repeated header or row count was issued as a vendor

- **Found by** the operator tester, a model.
- **Symptom.** `issuer vendor --csv` signed identities named `---`, `name` and `(2 rows)`.
- **Cause.** As in bug 564, any text is a valid name.
- **Fix.** Such a row is refused with its number.
- **Limit.** Any other footer is a valid name. The command prints the number of identities.
- **Cost.** Those names can be issued only one at a time.
- **Test.** `rule_header_and_row_count_of_a_table_are_not_issued_as_vendors`.
