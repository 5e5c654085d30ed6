# Recovering when the quorum needs a lost store

## Problem

A voter without its store must not sign under its id, and gets another only through the order. So one lost store froze a group of 2 or 3 for good, and two
froze a group of 5 or 6, with everyone connected.

## Options

| Option | Finding |
| --- | --- |
| Continue under the old id after the highest event that any voter holds | Not built. A customer that overheard the lost event holds a valid fork proof against an honest voter. |
| The same, and pardon such proofs | Not built. A proof would no longer verify from its own bytes. |
| Sign with an incarnation number | Not built. It changes the event format, and lets a cheat fork without a proof. |
| All voters sign the longest log that any of them holds | Unsound. The lost run may have decided more with events that nobody else received. In each size of the random test, at least 10 of 150 DAGs do. |
| Extend the common DAG with deterministic unsigned events, and all sign the result (chosen) | Keeps those entries too, and changes no ordering rule and no format. |

The first argument treated a voter that lost its store as a forker. That allows `f + 1` faulty voters in all, so no cheat beside the two lost stores of five, and the
two-phase rule with a missing commitment uses up even that. But a lost event is not an ordinary fork: no remaining voter descends from it, so it can never be certified. The
same holds for whatever a cheat hides, once a cut with a visible fork is refused. That gives `u + f < q` with all `f` cheats, and also covers 2 of 3 and 3 of 6.
Rosters with `n mod 3 = 1` gain nothing.

Details that were wrong at first:

- **Restoring from the checkpoint that replaces the ids.** A restored ledger orders that checkpoint's signatures again, under the lost ids. The voters also sign
  the new roster's first checkpoint, and everyone restores from that.
- **Dropping a pending checkpoint.** A joiner may have assembled its certificate from overheard signatures, and the renewal would conflict with it.
- **Signing as soon as the own cut has all endorsements.** A lost event that turns up moves the others to a later cut, and the renewal deadlocks. A voter now follows one that has signed.
- **Ending the freeze at the next epoch.** The virtual events can cross an epoch. It ends when the order holds an event outside the cut.
- **Learning the result by catch-up.** The checkpoint showed an entry that the outbox lacked, the renewal's own `Resume`, so the node gave up its new id and a second renewal followed.
  The simulator found this one with 2 of 3 wiped.
- **Assuming that a voter which announces stays without its id.** A joiner that had skipped its `Resume` with a checkpoint waited for its history, announced, got its id, signed an event and
  refused the cut that the founder had already signed. At 100 kbit/s and 40% loss, 12 of 40 groups of four never formed. Letting it sign that cut made all 40 form, in up to 63 s. Taking the account's digest as
  proof of the `Resume` avoids the renewal, and lowered that to 32 s.

## Results

On real processes a payment is final 3 to 5 s after the victims restart, for 1 of 2, 1 of 3, 2 of 5 and 2 of 6. Of that, 2 s is the wait for an ordinary `Resume`.

The random campaign never loses more stores than a quorum replaces, so 200 further scenarios lost that many or more of 2 to 12 voters, on all three media, with up to two other
faults. None had a violation, and 166 needed a renewal. Their longest stall was 6.4 s at the median and 14 s at the 90th percentile, including the other faults.

Twelve missed the deadline, all with 9 or more voters on `shared_unicast`. There each announcement costs a copy per voter, and the link's share for messages always dropped the last
copies. With shuffled recipients three of six of those runs finish, after 27 to 46 s, and the others are still slower. Announcing a digest in place of the cut would reduce
the bytes to a third, and was not built.

With the pull-based gossip, 100 new scenarios had no violation and a median stall of 5.4 s. Eight missed the deadline, again all on `shared_unicast`, but now from 5 voters on. A node there gets about
500 bytes/s for messages, and in the one traced run two pairs of voters exchanged almost none. Stopping carry requests during a renewal let one of the eight finish. Forwarding endorsements let
one more finish, and made the model check too large, so it was dropped.

Two later changes address that channel. The cells are the longest stall, on two seeds unless there is one figure.

| Change | 2 of 6 wiped | 4 of 12 wiped |
| --- | --- | --- |
| None | 45 s | Over 90 s |
| Each copy is built when the link grants it, so none expires in a queue | 20 and 34 s | Did not end |
| Messages also get the airtime that turns leave | 12 and 16 s | 57 s |

Waiting for grants alone starved one voter, whose queued messages took them all, so each step still queues one copy. The 100 random scenarios were not
run again.

A faster sync exposed a loss of records. One voter completed the renewal, the others fetched its checkpoint instead, and it lost its store again before
they had their missed entries. Those stayed pending for good, in 2 of about 90 runs. A signer now appends the records that it computed.

Three restored stores of six also took each other's equal heights for the group's, and then fetched the rest event by event, for 6 s. A restored store that has lost its id now serves no sync.
