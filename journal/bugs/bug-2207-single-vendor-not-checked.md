# Bug 2207: a vendor that was issued singly was neither checked nor named

- **Found by** the payouts tester, a model, in release 0.5.0.
- **Symptom.** `reissue` gave 50.00 instead of 20.00, and `settle` exited with 3 and named no cause.
- **Cause.** Coverage iterated over `--vendors` alone, and `issuer vendor NAME` wrote no file.
- **Fix.** Every vendor that a file shows must answer. The command lists a single vendor in `huddle-vendors.csv`, so that one which no file shows is expected too.
- **Test.** `vendor_that_no_list_has_is_checked_and_named`, `vendor_that_was_issued_singly_is_expected_although_no_file_shows_it`.
- **Cost.** An identity that was never used needs `--lost-vendor`.
