# Bug 2223: an interrupted sale left a copy of the secrets

- **Found by** the tester of library assumptions, a model, on real processes.
- **Symptom.** After Ctrl-C a hidden file kept the secrets of tickets that were sold later.
- **Cause.** The temporary file had a random name.
- **Fix.** A gate's files have fixed temporary names under the drawer's lock, so the next sale replaces them. `O_TMPFILE` would leave nothing, but FAT and NFS lack it.
- **Test.** `killed_sale_leaves_no_secret_that_later_sales_do_not_erase`.
