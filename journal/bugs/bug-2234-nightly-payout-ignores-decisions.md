# Bug 2234: the nightly payout asked for a recorded block

- **Found by** the reports tester, a model, in release 0.5.0.
- **Symptom.** It printed `BLOCKED` after `issuer block`, and recorded no `--lost-stall`.
- **Cause.** The decisions were looked for only beside `--tickets`.
- **Fix.** They are also read beside `--vendors` and `--stalls`. With no such file, a warning says that nothing is recorded.
- **Test.** `nightly_payout_reads_the_recorded_decisions`.
- **Cost.** None.
