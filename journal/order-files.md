# Order files: control totals instead of detecting subtotals

## Problem

`issuer ticket --csv` turns each row into money. Nineteen bugs came from guessing which rows are totals, and nine of them from an
earlier fix. Release 0.4.1 issued 500.00 for orders of 250.00 with subtotals labelled `Friday` and `Saturday`, and 160.00 for `50, 30, All 80`.
A subtotal and an order can have equal cells, so every rule that issues one issues the other.

## Options

| Option | Result |
| --- | --- |
| Keep refining the detector (199 lines, with an estimate of coincidences) | On 450 generated lists it refused 15 clean ones, and missed 110 with one unlabeled subtotal (bug 561). |
| Always require a count and a sum | Closes every case. It breaks every existing script, also for a file of one row or of numbered orders. |
| Refuse every amount that is a sum of adjacent rows | The design review, a model, found that this refuses 63% of clean 10-row lists and all 100-row lists, with no way to go on. |
| **Require the count and the sum unless the file has no sign of a total** | Chosen. A doubtful clean file costs two options, and a numbered export costs nothing. |

## Details that the first rule got wrong

These came from writing counterexamples, before any code ran. Each is a case in `subtotals_are_never_issued`.

- "Any column whose values differ only in digits identifies the orders" accepts a quantity column: `1, 2, 3` beside `50, 30, 80`. Only the first column counts.
- "The sum of the rows next to it" misses a total behind a row that counts the orders. The run may now be anywhere.
- Subtotals of one order each are no sum of two rows. A first or last row with a third of the file's sum is therefore doubtful too.

No message prints the file's count or sum. An operator who copies them from the refusal has checked nothing.

The reader's detection of rows inside quotes stays, because `settle` and `reissue` read lists that have no control totals.

## What no rule can close

| Case | The other input with the same bytes |
| --- | --- |
| A total that is numbered like an order, without control totals | An order of that amount |
| Two vendor files joined without a line break or a byte order mark (718), without `--expected-count` | One vendor named `TacosBeer` |
| A short GBK file that is valid UTF-8 (554), without `--encoding` | The UTF-8 file of those letters |

Each has an option that states the missing fact. Requiring those options always would refuse the other input too.

The design referee, a model, found three exceptions. [The count does not detect a join](bugs/bug-718-concatenated-header-issued-as-vendor.md#verdict) if the second file has a header, so a name that ends in `name` is now refused.
`ė` in Windows-1257, which has the byte of `ë` in Windows-1252, was in this table, but [the output can keep that byte](bugs/bug-554-guessed-code-page-garbles-names.md#fourth-fix). And the table lacks order files that are joined without a line break: `50` and `30` issue 5,030.00 unless control totals are given.

`--encoding` now prevails over valid UTF-8 for multibyte code pages. For single-byte ones it does not: their text is almost never valid UTF-8 by
chance, so there the option is the mistake, and obeying it would sign `CafÃ©`.
