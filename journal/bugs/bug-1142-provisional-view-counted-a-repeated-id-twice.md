# Bug 1142: the provisional view counted a repeated id twice

- **Found by** the device simulation's `debts` oracle, in 1 of about 2,500 seeds. No release had it.
- **Symptom.** A member loses its store and repeats the id of a final expense. Its own provisional who-owes-whom has the expense twice.
- **Cause.** The node had fetched the entry, but an earlier waiting request kept the repetition from getting its result. The view executed it as a new request.
- **Fix.** The view skips a request whose tag is in the account's fetched history.
- **Test.** `expense_that_is_repeated_on_a_wiped_store_counts_once_before_its_result_is_known`.
