# Bug 2231: a small CSV file exhausted the memory of `settle`

- **Found by** the tester of guards, a model, on real processes.
- **Symptom.** 133 kB with 16,000 columns needed 6 GB, and 300,000 columns took over a minute.
- **Cause.** Each row was padded to the header, and columns were searched linearly, with no limit.
- **Fix.** Files have limits on bytes, lines, columns and cells, and `issuer` writes no file beyond them.
- **Test.** `csv_file_past_a_limit_is_refused_with_that_limit`.
