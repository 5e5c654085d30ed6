# Links between the groups of a kitty

## Problem

A continuation named its first group, and nothing pointed forward. Members who returned to the old group saw its sum as certified, with the wrong payers (bug 2306).
Deleting or losing a store changed a final sum (2307, 2316), two members could both continue (2308), and declines reached the old group late or never (1812, 2305).

The simulation missed all of it, because its oracle replayed only the groups that a view itself summed, and skipped provisional views. It now compares each final view and
statement with every group that the device has met, and requires a row for each acknowledged request. **On release 0.5.0 it fails in 59 of seeds 0 to 255.** With the fixes it fails in none of them.

## Options

| Option | Result |
| --- | --- |
| A new operation, and declines that carry their own signature | It needs a ledger version, so no running group would get it. |
| A message outside the ledger | It would reach a closed group too, but no statement would prove it. |
| Submit to the old group once it can order, as for bug 1665 | It loses to a pending `Dissolve` or `Leave`, and needs the sender to be there. |
| **Sign a `Carried` `Cancel` with no tag at once** | Version 5 orders it, the state keeps it, and the pool passes it on without its author. Release 0.5.0 ignores it. |

Bug 1665 rejected signing at once, because the entry would keep the sum provisional for good. That was a wrong guess: a sum with an open earlier group is provisional anyway.

Links and repeated cancellations have no submission id. With one, each would be a pending request for good in the usual case that the old group never returns, and would show in
`pending`, in `pending_count` and on the wallet's home screen. The device derives them again whenever a log or an outbox changes, at most once a second.

A ledger cannot name a continuation if it closed first, so the device store also records each group's lineage.

## Statements

A sum must know whether the old group applied the original of a copy.

| Option | Result |
| --- | --- |
| The original's exact nonce in the copy | Wrong after a restore, and silent on a rejected original |
| An entry in the continuation with the result | The continuation may close first. |
| Inclusion proofs of the originals | They cannot prove an absence, and a member of only the old group does not know the copies. |
| **The end of the log, against the statement's peaks** | It proves both. Only a group with a known continuation includes it, up to 32,768 records. |

## Not done

- **Refusing to continue a group that has a quorum.** It is the only way to admit a newcomer while the host is away, so the wallet only warns.
- **Merging two shared continuations.** They link each other, and a sum needs both.

## Costs

- The old group has a pending entry until it revives, so its members keep probing for a quorum while their radios are on.
- Any member can keep a sum provisional by continuing and never closing the new group. The view names that member.
- If no phone that knows of the continuation returns, the old group still shows its own sum as final (bug 1665).

## Later change

Release 0.5.0 ignored that `Cancel`, and showed the partial sum as final. A link is now a copy: see [bug 3465](bugs/bug-3465-older-member-showed-a-partial-sum-as-final.md).
