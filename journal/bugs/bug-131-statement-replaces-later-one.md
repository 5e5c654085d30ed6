# Bug 131: a restored till replaced its closing statement

- **Found by** the operator tester and the clients tester (as 244), both models.
- **Symptom.** The guide's `statement --output Tacos.json`, repeated after a restore, exited with 0. `settle` then paid 5.00 of 45.00.
- **Cause.** The fix of bug 502 covered only `export`.
- **Fix.** A file that verifies as a statement is replaced only by a statement of its group that is as closed, as long and as complete.
  That also protects the first stall's file after `stall reopen`.
- **Cost.** A script that reuses one file name for several groups must move the file first.
- **Test.** `saved_statement_is_replaced_only_by_a_later_one_of_its_group`.
