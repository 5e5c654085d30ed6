# Bug 2837: an expense that `debts` counted from an unordered event is dropped

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** Ann's provisional view counted Ben's expense. Ben went within 3 s, the others suspended both, and the closed kitty lacked it.
- **Cause.** An author signs a portable run only once it has detected the stall. Until then the entry is only in its event, which ends with its voter id.
- **Fix.** None. Not counting such entries hides expenses from phones that are awake only briefly, and fails `every_phone_sees_every_expense_although_only_two_are_ever_awake`. Signing a portable run with every entry would cost airtime in a running group.
- **Test.** Expected to fail: `expense_that_another_member_has_counted_outlasts_its_event`.
- **Open.** The author's phone still submits the expense if it returns before the dissolution.
