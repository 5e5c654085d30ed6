# Bug 2104: the quota discarded the only copy of a stall's sales

- **Found by** the storage tester, a model.
- **Symptom.** After a handover and a dissolution, the successor's quota discarded 192 entries, and `settle` owed 0.00 of 200.00.
- **Cause.** A discard keeps the records of the own account, and a sale involves only account 0. With no other member, the copy counted as confirmed.
- **Fix.** The quota skips each stall of whose staff the device is or was.
- **Cost.** About 3 MB per 10,000 sales stay until `delete`.
- **Test.** `quota_keeps_the_sales_of_a_successor`, and the simulation's `takings` oracle.
