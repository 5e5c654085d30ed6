# Bug 2930: a founder with a top-up paid commission on refunded sales

- **Found by** the tester of the later fixes to settlement, a model, on real processes.
- **Symptom.** In a registered stall whose members had paid each other, the founder got 56.00 instead of 59.00. Three kinds of single refund did not repeat that; 40 refunds to one member gave 54.00.
- **Cause.** The founder's spending was inferred as its spent total less the refunds that the accounts list. An account lists only 32, and also those that others have made.
- **Fix.** A statement [lists the founder's transfers](../founder-transfers.md), and only those that are no refund count.
- **Test.** `refunds_do_not_count_as_the_founders_spending`.
- **Cost.** A statement from release 0.5.0, or from a device with a gap in its log, still gives the estimate.
