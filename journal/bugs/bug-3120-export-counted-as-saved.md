# Bug 3120: an export whose response was lost counted as a saved statement

- **Found by** seed 300001560 of the device simulation, and repeated on real processes.
- **Symptom.** Staff that had left crashed during an export, and then deleted a sale that no file held. So did a till after any `GET …/statement`.
- **Cause.** The export itself recorded the statement as saved, before its caller had the file.
- **Fix.** No export records anything. The caller [confirms](../saved-statements.md) once the file is written, and `is_preview` is gone. The simulation's client does that in a second call, as the command line does.
- **Test.** `export_alone_does_not_count_as_a_saved_statement`.
- **Cost.** A program that exports and then deletes a stall needs one more call, or gets `unconfirmed_copy`.
