# Bug 3203: `export` erased a note in an empty name cell

- **Found by** the tester of the fixes to stalls and payouts, a model, on real processes.
- **Symptom.** A note in the name cell of a nameless customer was replaced by the next export, with no copy.
- **Cause.** The fix of 2933 exempted the name of every account with a key, because a node can forget an archived one.
- **Fix.** The name is exempt only if the new row lacks that key.
- **Test.** `export_covers_a_filled_name_cell_only_if_it_has_a_name_or_lacks_the_account`.
- **Cost.** None.
