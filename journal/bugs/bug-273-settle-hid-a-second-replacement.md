# Bug 273: `settle` hid a ticket's second replacement

- **Found by** the operator tester, a model.
- **Symptom.** A ticket of 50.00 was reissued through two hard links of `tickets.csv`. With both files `settle` listed a leftover of 100.00, no overdraft and status 0.
- **Cause.** `Terms::replacements` held one replacement per lost ticket, and the second overwrote the first. Two copies of the file did the same.
- **Fix.** `reissued` is the sum of all replacements, so the excess is the lost ticket's overdraft. `settle` names the replacements and exits with status 3.
- **Test.** `settlement_counts_and_names_every_replacement_of_a_ticket`.
- **Cost.** The values of `Terms::replacements` are sets.
- **Limit.** The file that `reissue` rewrote is the only record of a replacement. Neither command can detect one that is only in a file that it was not given.
