# Bug 807: one absent debtor blocked the 17th split (limit raised, still open)

- **Found by** the operator tester, a model.
- **Symptom.** A member that never answers keeps every split open. The payee's 17th was rejected as `limit_reached`, and the only way to make room,
  withdrawing a request, erased that member's share.
- **Cause.** The state holds 16 open requests per account, and a share exists nowhere else.
- **Change.** Version 5 holds 128 requests with 512 unpaid shares per account, and 16 times that per group. One account can add about 20 kB to the snapshot, up from 3 kB.
- **Still open.** The 129th split gets the same truthful rejection. Expenses that count toward who owes whom without an answer would remove the limit.
- **Tests.** `absent_debtor_leaves_room_for_128_splits`. `absent_debtor_never_blocks_a_split` is expected to fail.
