# Bug 2817: "Nothing new to pay" hid a refused file

- **Found by** the tester of the settlement fixes, a model. Release 0.5.0 had it.
- **Symptom.** The only new statement was damaged, and `payout` did not say so.
- **Cause.** The text returned before the notices.
- **Fix.** It prints them.
- **Test.** `run_without_a_new_batch_names_a_refused_file`.
- **Cost.** None.
