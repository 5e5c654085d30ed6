# Detecting a restored store

## Problem

A restarted voter asked a quorum whether anyone held a later event of its own, and then took a new voter id unless the quorum needed the stored one.
Both steps trusted the stored roster, and the second ended in a timeout. Three failures were reproduced on real processes:

- A restored quorum of an early roster of 1 to 3 confirmed its own challenge, and then confirmed payments that the group never ordered.
- A restored voter whose lost events only an absent minority held signed a fork, and was expelled.
- A plain restart next to departing voters waited 16 to 31 s for those timeouts.

An intact store and a backup are the same bytes, so the fix needs state outside the store.

## When to write the counter

A backup can be taken at any moment, including just before a turn's commit. After the turn's event is sent, the counter must reject that backup.
Before the commit ends, it must accept the same bytes, or a crash would look like a restore. So there is one counter write per event, and the only
choice is its timing.

| Option | Finding |
| --- | --- |
| Reserve a range of sequences ahead | Not built. A backup from inside the range equals a crashed store, so every crash would need a new id, and a group that lost power could order none. |
| Write the counter without a sync, and sync it later | Not built. A power loss after the send, followed by a restore of the previous commit, forks. In an idle group that backup can be hours old. |
| Keep the write-ahead log in the state directory | Not built. It needs no second sync, but a data directory that moves to another device would lose confirmed entries. |
| Sync the store, then the counter | Sound, and used for every change except a turn. |
| Sync both at once, with the event in the counter's file (chosen for turns) | Sound: a store that is one event behind is repaired, whether a crash or a restore caused that. |

The table has the median and 90th percentile, in microseconds, of 400 alternating commits of 6 kB on ext4, on a virtual disk with other load.

| Run | Store only | Store, then counter | Both at once |
| --- | --- | --- | --- |
| 1 | 636 / 2,626 | 1,029 / 5,270 | 891 / 2,484 |
| 2 | 1,591 / 4,606 | 5,082 / 7,116 | 2,201 / 6,072 |
| 3 | 710 / 3,969 | 1,234 / 6,640 | 1,001 / 5,985 |

So the counter adds 40% to a commit instead of 60 to 220%, and one page per turn to the writes. No phone's flash was measured. The simulator
charges one `sync_ms` for either order.

Wrong guesses, found before they were built:

- **A sequence number as the counter.** Two backups of one store can both pass it, after one of them has signed. Generations are random.
- **Accept any store that is ahead of the counter.** A directory that moves to another phone and back is ahead, and the other phone may have signed since.
- **Redo every event.** The first event under a new id usually shares its commit with the block that assigns the id, so it cannot be redone alone.
- **Redo only the own event.** Its parents may be lost with the same commit, and their creator gone. The file holds as many as fit in a page.

## What vouches for a store

The first design had signed replies from verified voters. They add nothing to an ordered `Resume` with a random salt: a quorum has then signed
events that descend from it, and every later id is unused. So the challenge, its replies, the replacement timeouts and the sole voter's listening period were
deleted, with 19 constants, and a verified restart sends no message of its own.

The challenge had also protected an old phone that is switched on after its replacement: its store matches its counter, and it would take the id that
the new phone asked for. A `Resume` that the store did not create now ends its claim to later ids. The model check finds the fork without that rule.

| Result | Before | After |
| --- | --- | --- |
| Restart while the tolerated voters depart, 5 processes | 16 to 31 s | 1.0, 0.3 and 0.3 s |
| Campaign runs of 4 members with a rollback | | 825, with 554 abandoned ids, 29 redone commits and no violation or stall |

The first version let a restarted voter take turns and start no catch-up. When 24 of 80 returned after 30 s, they signed under retired ids and requested
single events, and `crashes.toml` never converged.

## A whole group's restart

Always syncing first fixed that, but no journal holds the events that a whole group had received and not synced. The table has simulated seconds from the restart until a member's first new payment is
final, for 80 members at 150 transfers/s on seed 2. All rows but the first and last use a draft of the pull-based gossip.

| Option | All 80 lose power: median, maximum | 20 lose power for 0.5 s |
| --- | --- | --- |
| The challenge | 4.4, 6.3 | 7.1, 13.5 |
| Sync first | 22, 36 | 2.2, 6.5 |
| Repeat 3 turns, and sync first | 5.3, 23 | |
| Repeat 3 turns, and sync without holding back new turns | 6.7, 20 | 1.8, 13 |
| Repeat 3 turns, and sync only after a stall | 2.5, 19 | 3.2, 18 |
| The same with 2 turns | 2.2, 7.2 | |
| Repeat 2 marked turns, and sync once the group is heard running (chosen) | 2.6, 3.8 | 3.5, 3.6 |

Seed 3 gives 2.8 and 3.5 s, and 2.3 and 4.9 s. The aim was about 2 s. Two repeated turns take 0.5 s and ordering a new event 0.7 s; the remainder was not traced.

## Tickets

The ticket file has its own counter, with each ticket's signed offset, because tickets outlive groups. A restored ticket then keeps its true value. On a new phone nothing
bounds what the old one spent, and no group can vouch for a ticket, so it is not drawn on.

## What remains

A clone of the whole device, counter included, is undetected until it hears its own later event. Binding the counter to its file's creation time was
considered and dropped: Android does not report one, and a false alarm stops a one-till stall.

## Purchases

A customer signs no events, so its counter did not show a rollback. The restored store then failed a repeated purchase that had applied.

| Option | Result |
| --- | --- |
| Defer the failure while the signer is unverified | Failed: the restored signer still counted as verified, and the purchase read `already_paid`. |
| Also wait until the device is current, and compare the tickets' draws with the store's | Kept, because it covers a lost counter. Alone, it missed a store that was restored with its tickets. |
| Advance the counter when a purchase is signed | Kept. It adds one sync per purchase, whose cost was not measured. |
