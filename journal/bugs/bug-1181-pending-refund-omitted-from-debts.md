# Bug 1181: a pending refund was omitted from the debts and from a continuation

- **Found by** the kitty tester, a model, on real processes. No release had it.
- **Symptom.** Without a quorum, `debts` omitted the author's own refund of a recent payment. `continue` reported that the pending entries were entered
  again, and did not enter that one. If the old group never revived, the refund never counted.
- **Cause.** A refund needs the payment's proof in a checkpoint, which only a quorum certifies. The provisional view skipped a request that it could not prepare.
- **Fix.** The view counts such a refund as a plain payment with the refund's tag, so it is copied like one and its original supersedes the copy.
- **Not covered.** It stays unsigned, so other phones see it only once it is entered again.
- **Test.** `pending_refund_of_a_payment_without_a_checkpoint_counts_once`.
