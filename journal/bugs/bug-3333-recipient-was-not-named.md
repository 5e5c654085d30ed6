# Bug 3333: a member who bore an advance was not named

- **Found by** the operator's tools tester, a model, on real processes. No release had it.
- **Symptom.** The final batch withheld 20.00 from a member that also ran a stall, without `NOT PAID`.
- **Cause.** The notice was inferred from the key's earlier payments, which included its stall's.
- **Fix.** The batch records what each member bears, by stall, and the notice reads that.
- **Test.** `stalls_with_the_same_members_are_paid_no_more_than_they_took_in_and_refunded` requires that payments and named amounts add up to each balance.
- **Cost.** A further field in such a line of `batch-N.json`.
