# Bug 2837: an expense that `debts` counted from an unordered event was dropped

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** Ann's provisional view counted Ben's expense. Ben went within 3 s, the others suspended both, and the closed kitty lacked it.
- **Cause.** An author signed a portable run only once it had detected the stall. Until then the entry was only in its event, which ends with its voter id.
- **Fix.** An event with an expense, a deposit, a decline or a carried entry also holds a signed run of it. Before a node shows its debts, it stores the signed runs of the unordered events.
- **Not chosen.** Not counting such entries hides expenses from phones that are awake only briefly, and fails `every_phone_sees_every_expense_although_only_two_are_ever_awake`.
  A run with every payment would add a key, a digest and a signature to the usual event of a busy group.
- **Test.** `expense_that_another_member_has_counted_outlasts_its_event`.
- **Cost.** Such an event holds the entry twice, and one more key and signature.
- **Limit.** A voter's plain payment can still leave another member's provisional view in this way. Its author's phone submits it if it returns before the dissolution.
- **Later fix.** The view now [lists such a payment](../shown-entries.md) as `awaits_author` and stays provisional, or as `dissolved`:
  `payment_of_a_dropped_event_is_listed_until_its_author_returns_or_the_group_closes`. It still counts only once its author returns, like any payment that no other phone holds
  in signed form. `payment_of_a_dropped_event_counts_without_its_author` is expected to fail.
