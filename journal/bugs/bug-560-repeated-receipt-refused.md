# Bug 560: `receipt` refused a file name that it had used before

- **Found by** a tester of the fix of bug 141, a model, and by the scripts of bug 506. It was in no release.
- **Symptom.** A program that saves each receipt as `receipt.json` got `file_exists`, sometimes even for the same entry.
- **Cause.** That fix protected the old receipt by a refusal.
- **Fix.** The old receipt is copied beside the new one, and the command names the copy.
- **Test.** `saved_receipt_is_kept_unless_its_replacement_proves_as_much`. It required the refusal, and now requires the old bytes in the copy.
