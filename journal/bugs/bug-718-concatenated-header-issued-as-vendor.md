# Bug 718: a second file's header was issued as a vendor

- **Found by** the clients tester, a model.
- **Symptom.** For two concatenated files from a spreadsheet, `issuer vendor --csv` signed an identity named `name`.
- **Cause.** The second header starts with a byte order mark, so the check of bug 580 did not match it.
- **Fix.** The reader removes that mark at the start of every line, for all commands. The repeated header is then refused with its row number.
- **Second fix.** The tester of the client fixes, a model, joined the files without a line break. A cell that ends in that mark and the first column's title is refused too.
- **Test.** Three cases in `rule_header_and_row_count_of_a_table_are_not_issued_as_vendors`.

## Open after the second fix

Found by the tester of the second fixes, a model. No further fix was tried.

Without a line break between the files, a second file with no header or another one still joins two names. This case has no test.

## Third fix

A row with a byte order mark is refused, whatever follows it. Without that mark the bytes equal those of a list with one longer name, which
[only `--expected-count` can tell apart](../order-files.md#what-no-rule-can-close). Test: `vendor_files_that_are_joined_without_a_line_break_are_refused`.

## Verdict

**The equal bytes hold, and the remedy does not always,** according to the design referee, a model. If the second file has a header and no byte order mark, the join removes no row.
The lines `name`, `Pizza`, `Tacos` followed directly by `name`, `Beer` issued `Tacosname` with `--expected-count 3`. Refusing a name that ends in the column's title would close that case for equal headers,
at the cost of names such as `Nickname`. With another header no rule can.

Such a name is now refused. With another header and no byte order mark, the join stays undetectable.
`vendor_file_with_another_header_that_is_joined_without_a_line_break_is_refused` is expected to fail.
