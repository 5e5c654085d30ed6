# Bug 3331: one stall's advance took a member's balance at another

- **Found by** the operator's tools tester, a model, on real processes. No release had it.
- **Symptom.** Two founders each paid a member 20.00 of paid takings, and the member forwarded one of them. The batches paid 60.00 of 40.00.
- **Cause.** A member has one line for all its groups, and each stall took from that line.
- **Fix.** A member bears a stall's advance only from its balance in that stall.
- **Test.** `member_bears_an_advance_only_from_its_balance_at_that_stall`.
- **Cost.** None.
