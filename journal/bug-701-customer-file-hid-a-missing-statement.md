# Bug 701: a customer's file hid a missing statement

- **Found by** the operator tester, a model.
- **Symptom.** A vendor had handed in nothing, and the directory held another customer's receipt or `ticket evidence`. `settle` paid 0 of 40.00 with status 0,
  and `reissue` issued 50.00 of a remainder of 10.00.
- **Cause.** Any file of a stall counted as its statement, although a customer's ends at that customer's last visit. Reopened, parallel and registered stalls had the same mistake.
- **Fix.** A listed vendor needs a statement that its staff exported, and each expected stall needs such a statement or a closed one. The other files are still paid.
  `settle` names the vendor or stall with status 3, and `reissue` refuses.
- **Cost.** A stall whose staff lost every store would have stopped all reissues for good, so `reissue --lost-stall` accepts its customers' files. `settle` keeps naming it.
- **Limits.** An old statement of the staff still counts, as does one that names no exporter (0.1.0), or that of a voting ticket holder.
- **Tests.** `tests/evidence/missing_statements.rs` in `huddle-settlement`.
