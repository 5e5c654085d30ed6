# Bug 2932: staff on 0.5.0 are reported as not having answered

- **Found by** the tester of the later fixes to settlement, a model, on real processes. It is open, with no test, and no fix has been tried.
- **Steps.** Two staff devices on 0.5.0 are collected. `reissue` and `payout --final` suggest `--lost-device`, although an upgrade is the remedy.
- **Cause,** by reading. Their statements lack the countersignature, and the message does not tell that from no statement.
- **Proposed fix.** Name the upgrade, also in `collect`.
