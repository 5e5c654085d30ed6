# A dishonest inviter got a wiped member expelled

Found by the core tester, a model. The member joined with an invite from a copy of the founder, got its former voter id there, and signed events that conflicted with its earlier ones.

**Cause.** A joiner took its first usable id from the branch that its invite pinned.

**Fix.** The counter holds the last id under which the device signed, and a later store uses only higher ones. A store signs its first event only once it has a certificate chain from genesis.

**Test.** `wiped_member_does_not_sign_under_its_former_id_on_the_branch_of_a_dishonest_inviter`.

**Costs and dropped attempts.** The founder can still do this to a member on a new device, because it can sign a chain from genesis alone.

**Still open** on a device that has only the key. `member_on_a_new_device_does_not_vote_under_its_former_id_on_the_branch_of_a_dishonest_inviter` is expected to fail.

**No fix or refusal exists that leaves voter ids and signed headers as they are.** The claim assumes that an honest first join on an empty device gets a vote, that a fork proof is any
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

**A fix exists in another format,** and is not built: the id or the signed header must hold a random value that the signing store drew, and the roster must hold it too, or a cheat could
fork under two values. That changes rosters, certificates, every event's digest, fork proofs, debit evidence and the compact wire form. The member's checkpoint signatures on the false
branch would need the same treatment. These options were worked through:

| Option | Finding |
| --- | --- |
| Trust only an id that other voters than the founder have certified | The first joiner could never vote, and the founder can invite keys of its own. |
| Skip a random number of ids | The founder assigns them, so this lowers only the odds, and delays every join. |
| Ask a user whose key is older than the device | A returning member's true answer is the same in a real recovery, and the branch can replay its first `Join`. |
| Accept only ids that equal the store's random value modulo `2^k` | Works with odds of `2^-k`. With 32-bit ids, `k = 16` leaves about 130,000 admissions, which a third of 80 voters use up in 14 hours. Ids grow from 1 byte to 3 to 5. |
| Sign each event together with the entry that admitted its voter id | The two events would no longer conflict. It changes what events and fork proofs sign, which needs a new format version. |

## Verdict

**The argument holds for the present format only,** according to the design referee, a model. The bug is open for the cost of a format change, and is not impossible to fix.

- Step 2 omits that a device knows whether it generated its key, so it could refuse only with an imported one. That is no fix either: as in [bug 271](bug-271-deleted-id-executes-after-a-move.md), a copy of the key can vote
  first, and the generating device is then the one that is framed.
- A counter protects only the ids up to its own device's last one. If the key has voted on another device since, the founder's branch can assign that later id to the old device after a wipe.
