# Entries that a phone has shown

## Problem

Bugs 2831, 2837, 2890, 3222 and 3223 were each the remainder of a patch that rescued a pending entry from one more race. They shared two decisions:

- **The pool forgot a run once it could not execute.** Every race that no patch won therefore ended in a final sum without an entry that this phone had counted, and without a word.
- **The pool held one chain per account.** A restored store and its lost one can both sign a nonce, and neither can know of the other.

The invariant is now that an entry which a phone has held or shown stays in its debts, counted or listed with a reason, until the log has a record with its account and tag.
It does not depend on the cause of the loss.

## State

| Before | After |
| --- | --- |
| `pending_runs`: one chain per account | The same table, with any chain that continues the ledger |
| `counted_runs`: runs of live events, released once an event was dropped | Deleted. They are ordinary runs (bug 3463). |
| `lost_entries`: the own account's entries that a neighbor sent back | `known_entries`: those of every account, and links |

The dissolution's notice and query and the restore query stay. They decide whether an entry counts, and the list only reports that it did not.

## Two chains of one account

| Option | Result |
| --- | --- |
| Sign the lost entries again before any other, without waiting to be current | The new chain equals the held one, also for a holder on 0.5.0. It was thought unsafe, but the digest binds each entry to the history that the store knows. It fails if the store has signed first, out of the holder's range. |
| A holder replaces its chain with one that has all of its entries | Built, and failed: with 3 held and 1 new expense, both holders counted 2. The lost store's unordered events fix the start of the old chain, and the order executes those first. |
| The store revokes its own chain and adopts the held one | Not built. It moves the conflict to whoever holds the revoked chain. |
| **Both of: sign again first; hold every chain, and let the store append its entries to each** | Whichever chain is ordered is complete. |

`random_outages.rs` lets three authors record entries, crash and restore backups in changing partitions. It found three further causes:

- A chain with only a lost store's `Barrier`, in a carrier's event, displaced everything. The store now also completes the chains in unordered events.
- A store does not know that it is restored if the lost one signed at most one event since the backup. The condition is therefore that it is not current.
- Bugs 3461 and 3462.

In 2 of 300 seeds an entry was listed as `displaced` until its author returned. In the one that was traced, a lost store's `Barrier` was ordered that the author had never seen.

## What a listed entry does to the sum

| Option | Result |
| --- | --- |
| Always provisional | A closed kitty would never be final on that phone, although its statement is. |
| **Provisional only while the entry can count without a user's action** | The same rule as for the own failed and waiting requests |

Signing a displaced entry again after the store is current was not chosen: see [bug 2890](bugs/bug-2890-leave-dropped-returned-expenses.md).

The kitty tester, a model, then found bugs 3561 to 3566, and that the runs which 0.5.0 had stored were not listed after an upgrade. A node now makes its stored runs known at each start.

## Costs

- One row per held or shown entry, and while any row exists each new record is read once more.
- A summary has about 11 more bytes for each of up to 8 accounts. At first it had them for every account with pending entries. With that, `partitions` cleared its backlog in 23.3, 11.1 and 12.6 s,
  against 13.8, 9.6 and 13.9 s before. With 8 it took 17.5, 10.6 and 12.6 s. Both builds had other changes too, and the scenario missed its limit on stalls in all three. `crashes` had a p99 within 4% of the earlier one, and `kitty` was identical.
- The random device simulation did not show any of these bugs in 2,000 seeds, even with the new oracle, because it rarely keeps a holder away for long. The directed tests do.
