# Links that the ledger rejects

## Problem

A [link](../docs/protocol/kitties.md#continuations) is a carried entry, so it counts toward its sender's 256 open expenses. If no member that knew of a continuation had room, the state never named it.
A statement, a newcomer and a member that caught up by a checkpoint then showed a partial sum as final: bugs [3561](bugs/bug-3561-full-book-suppressed-the-link.md) and [3640](bugs/bug-3640-skipped-link-was-not-signed.md).
The rules of version 5 cannot change.

## Options

| Option | Result |
| --- | --- |
| Nodes keep one expense's room for a link | Not built. Release 0.5.0 fills it, existing books are full, and a kitty can have several links. |
| A payment request names the group | Not built. Requests have limits too, and a member would be asked to pay it. |
| A further field of the statement's file, with the record and its proof | Not built. Release 0.5.0 refuses unknown fields. |
| **The log is the source: it holds every ordered link, applied or not** | Needs no room, no new field and no message. |

A node keeps the length up to which it has searched its log. Executing a record advances that, so only backfilled records, and the log of an upgraded store, are read again: 1,024 per step.
A statement's `log_suffix`, which release 0.5.0 verifies, carries the records.

## When a search is incomplete

| Rule | Result |
| --- | --- |
| Provisional while the log has any gap | Every returning member of a busy kitty would be provisional for minutes, and for good once a gap is lost. |
| Provisional if a quorum's books are full | Wrong: the only awake voter is a quorum, as in bug 3640. |
| **Provisional if any member has no room** | Otherwise each member that ordered the link signs it at once. |

## Costs

- With a full book, a statement file holds up to 32,768 records, and its sum is provisional if that is not the whole log. That includes the files that release 0.5.0 exports of such a kitty.
- A node of release 0.5.0 still ignores a rejected link.
