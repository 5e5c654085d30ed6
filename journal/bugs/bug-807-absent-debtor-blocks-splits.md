# Bug 807: one absent debtor blocked the 17th split

- **Found by** the operator tester, a model.
- **Symptom.** A member that never answers keeps every split open. The payee's 17th was rejected as `limit_reached`, and the only way to make room,
  withdrawing a request, erased that member's share. No open share counted toward who owes whom.
- **Cause.** The state held 16 open requests per account, and a share exists nowhere else.
- **Fix.** A split is an [expense](../kitties.md), whose shares count without an answer. An author can have 256.
- **Remaining limit.** The 257th expense with an unpaid share gets a truthful rejection. The group can go on in a continuation, which sums both.
- **Tests.** `absent_debtor_leaves_room_for_256_expenses_which_all_count`, `shares_of_a_killed_member_and_a_guest_count_in_the_closing_statement`.
