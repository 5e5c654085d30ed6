# Bug 911: an interim statement of an older stall completed a settlement

- **Found by** the purchase tester, a model, on real processes.
- **Symptom.** A stall of 0.4.1 saved a statement at 5.00, sold 30.00 more and was upgraded. With that file and its successor's closing statement, `settle` omitted
  the 30.00 and exited with 0.
- **Cause.** An archive cannot be closed, so any statement of its staff counted as its last. No file shows that: it may be an interim one, a backup's, or that of
  a device which was upgraded before its till.
- **Fix.** An unclosed archive is like any unclosed stall. The exit status is 3 until the operator passes `--lost-stall`, and the amounts are unchanged.
- **Tests.** `open_statement_of_an_archives_staff_completes_a_settlement_only_as_a_lost_stall`, and `settle_archives` in the upgrade tests, for the fixture of each release.
