# A dishonest inviter got a wiped member expelled

Found by the core tester, a model. The member joined with an invite from a copy of the founder, got its former voter id there, and signed events that conflicted with its earlier ones.

**Cause.** A joiner took its first usable id from the branch that its invite pinned.

**Fix.** The counter holds the last id under which the device signed, and a later store uses only higher ones. A store signs its first event only once it has a certificate chain from genesis.

**Test.** `wiped_member_does_not_sign_under_its_former_id_on_the_branch_of_a_dishonest_inviter`.

**Costs and dropped attempts.** Without [tags](#tags), the founder can still do this to a member on a new device, because it can sign a chain from genesis alone.

**On a device that has only the key,** no rule helps while the roster alone chooses ids. That assumes that an honest first join on an empty device gets a vote, that a fork proof is any
two different headers of one key with one id and sequence, and that such a proof expels (P5).

1. Take two executions. In `E1` an honest founder admits a key for the first time, under id `v`. In `E2` that key has already signed `(v, 1)` in the real group, and its device is lost.
   The founder runs a copy of its own device from before any join, and behaves there exactly as in `E1`.
2. The new device has the same state in both: the key, no store and no counter. The founder is the whole roster of epoch 0, so it can produce every certificate and message of `E1`, and
   the real group is out of range. The device's inputs have the same distribution, whatever random values it draws.
3. It must sign `(v, 1)` in `E1`, so it does in `E2`. A refusal in `E2` is a refusal of every first join.
4. The two headers differ, since the bodies cite other events. They are the same bytes as a proof against a member who signed both on purpose, with the founder's help. So a ledger that
   rejects this proof rejects one against a real forker.

Asking the user does not help. "I have been in this group" is also true in an honest recovery, which must vote, and the founder's copy can replay the member's first `Join` to look like one.

The attack needs a dishonest quorum of one epoch, so it is outside the promises' bound. It does not work on a device that has its counter, or a backup with a ledger.

## Tags

From version 5 on, each store draws a 12-bit tag, again after each rollback, and puts it into the salt of each `Resume`. The ledger assigns the next id with those low bits, and the store signs under no other.
A renewal keeps an intact voter's tag. The founder's first store has tag 0.

The attack then works only if two stores of the key drew the same tag, with odds of 1 in 4,096 per former store. The attacker cannot try again, because the tag is fixed until the member replaces or restores the store.
The member can still sign a checkpoint of the false branch, so a proof of conflicting certificates can name its key. That expels nobody.

**Tests.** `member_on_a_new_device_does_not_vote_under_its_former_id_on_the_branch_of_a_dishonest_inviter` and `verified_store_owns_only_ids_with_its_tag`.

**Cost.** An id takes 2 or 3 bytes in place of 1. Events and repair name voters by roster index, so they are unchanged. A group has at least a million ids: a third of 80 voters at the limit for `Resume` need over four days to use them up.

| Rejected option | Finding |
| --- | --- |
| Trust only an id that other voters than the founder have certified | The first joiner could never vote, and the founder can invite keys of its own. |
| Skip a random number of ids | The founder assigns them, and it delays every join. |
| Ask a user whose key is older than the device | A returning member's true answer is the same in a real recovery, and the branch can replay its first `Join`. |
| Tags of 16 bits | Cheats could use up the ids in 7 hours. |
| Ids of 64 bits with longer tags | A reference to an event grows from 40 to 48 bytes, and an event holds up to 128. |
| A random value in each signed header, and in the roster | Negligible odds, but it changes rosters, fork proofs, debit evidence and three encodings of events. |
| Sign each event together with the entry that admitted its voter id | The branch can replay that entry. |

The limit's test, `stores_with_equal_tags_sign_under_different_ids_on_two_branches`, is expected to fail.
