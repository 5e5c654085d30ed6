# Bug 3702: a restored joiner showed a payment as final on the founder's word alone

- **Found by** a directed test of the open question in [bug 1771](bug-1771-restored-joiner-omits-the-founder.md). It was not shown on real processes.
- **Sequence.** An invite pins a roster of four. The joiner's store does not match its rollback counter, as after a move or a wipe, and has no ledger yet. It hears only a clone of the founder from the
  first epoch. Its payment reads `applied`, although that founder is a quarter of the pinned roster and the group never orders it.
- **Cause.** The check of the store gave gossip the genesis roster, and consensus then ordered the founder's events. Only a checkpoint was compared with the pin.
- **Fix.** A node orders no event until it has a ledger, which only founding the group or a verified checkpoint gives it.
- **Not chosen.** Giving gossip no roster until then fixes the test too. It changes what every wiped store sends, and `a_renewal_of_many_voters_ends_within_its_stated_time` then failed.
- **Test.** `joiner_orders_nothing_from_a_founder_that_continues_the_first_epoch`.
- **Second symptom.** In device seed 540039086 such a joiner later became a stall's only voter, and a returning member never caught up: each sync brought only the last of three events. By the code, its journal's
  index lacked the blocks from before it had a ledger, so its heights were shifted. The seed passes since this fix.
