# Bug 2814: a repeated `--lost-stall` excused a live vendor

- **Found by** the tester of the settlement fixes, a model. No release had it.
- **Symptom.** The option had dropped a mistyped stall. Repeated in the final command, it excused the one vendor that was out of range.
- **Cause.** The fix of 2215 took any stall that no input named for the missing vendor's.
- **Fix.** A recorded stall never counts for that. `--lost-vendor` is recorded only with a challenge, because the vendor may still open.
- **Test.** `decisions_of_earlier_commands_excuse_no_vendor_from_the_challenge`.
- **Cost.** None.
