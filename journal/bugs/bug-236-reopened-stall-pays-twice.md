# Bug 236: one order was paid at a stall and at its replacement

- **Found by** the interfaces tester, a model.
- **Symptom.** An order of 10.00 took 20.00 once the old till was back in range.
- **Causes.** Only `pay_stall` checked the vendor's other stalls. And a customer who left the old stall, as advised, still signed its
  waiting purchase there.
- **Fix.** `Group::submit` makes the same check, which also cancels the unsigned purchases at a stall that is being left.
- **Test.** `unsigned_purchase_holds_back_one_at_the_reopened_stall_and_is_superseded_after_a_leave`.
