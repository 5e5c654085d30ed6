# Bug 2219: one lost receipt stopped every payout

- **Found by** the suspected-losses tester, a model, in release 0.5.0.
- **Symptom.** `payout` refused, although the till's statement held that sale.
- **Cause.** Each receipt of the last batch was required.
- **Fix.** A statement with the sale replaces it, unless a receipt contradicted that stall. `--lost-stall` ends either refusal.
- **Test.** `statement_replaces_a_lost_receipt_unless_that_contradicted_it`.
- **Cost.** The ids of all sales stay in memory.
