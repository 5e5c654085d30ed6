# Bug 1664: provisional views differ after a restore

- **Found by** reading the code, and reproduced in the device simulation.
- **Sequence.** Without a quorum, Ben holds Ann's pending payment of 1.00. Ann restores an earlier backup, and pays 0.20.
- **Observed.** Ben's view counts 1.00 and Ann's 0.20, and both are marked as provisional. If Ben meets a quorum first, both payments apply. If Ann does, the first is dropped.
  All members then show the same final amounts.
- **Verdict.** It is no wrong answer. Neither view is shown as final, the payment that can be dropped was never final, and the restored store's own payment applies once in both orders.
  No holder can tell which entry will take the nonce, because that depends on who meets a quorum first.
- **Test.** `pending_payment_of_a_lost_store_is_provisional_until_it_is_ordered_or_dropped`.

Checked by the referee, a model: the verdict holds. The test asserts that both views are provisional, and that all final views agree in either order. A restored store that waited
for the first payment would need an answer from every member, and an absent one would block it for good.
