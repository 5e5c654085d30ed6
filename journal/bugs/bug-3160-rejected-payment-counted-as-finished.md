# Bug 3160: a site run did not count rejected payments

- **Found by** [a reviewer of the site's harness](../review-of-the-site-harness.md), a model, by reading.
- **Symptom.** A payment that the ledger ordered and rejected counted as `final`. The balances and the settlement still agreed, because it moved no money, so no count showed it.
- **Cause.** The driver kept an entry's position and balance change, and counted only the position.
- **Fix.** `merge` prints `rejected`, by kind of group and for the groups with a quorum.
- **Test.** `rejected_payment_is_counted_at_its_payer`.
- **Cost.** Result files of earlier builds do not load.
