# Refunds, receipts, ticket draws and what settlement pays

## Problem

Reading the ledger against its requirements, before wiring it to the API, showed four gaps:

- Only the refunder's node enforced the refund cap, so a modified node could label any transfer as a refund.
- A receipt named account ids, which mean nothing to a reader without the group's state.
- Anyone could found groups that name the operator, draw one ticket in each, and be listed as owed every draw.
- An idle group started no checkpoint, so a stall that then lost its quorum was not paid for its last payments.

The rejected options below were argued and not built; their figures are arithmetic.

## Options

| Subject | Rejected | Chosen |
| --- | --- | --- |
| Refund cap | Every payment in the snapshot: 40 MB after six hours. A proof against the log's peaks: stale after a few more records. | The refund carries the original and a proof against one of the last 8 checkpoint roots (about 280 bytes of state). The payer's account keeps 32 refund totals and takes them into the archive. A refund of a new payment first waits for a checkpoint. |
| Form of the original | The log record itself: a recursive type, whose decoding a peer could nest without bound | Only the fields that the refund does not imply |
| Keys in a receipt | The snapshot: 20 to 57 kB, and it discloses all balances. The parties' `Join` records: a customer that resumed from a snapshot lacks them. | A Merkle root of identities in each checkpoint: 32 bytes |
| When to sign a draw | At submission, in the node: a refused join or a stall out of range would use up ticket value | When the engine assigns the nonce, under one device-wide lock and after a sync. The device remembers the group of its last range, and signs a rejected range again there. |
| Value drawn twice | Pay it everywhere: unbounded loss. Pay it nowhere: honest vendors bear the loss. | Pay it only in groups that the operator lists |
| Checkpoint before idling | In the ledger, after every payment: at least 1.5 s more of ordering for each lone payment | One voter requests it after 20 s, or before it sleeps |
| Proofs that a device carries | A device-wide file, which any self-appointed issuer could fill | Derived from the groups' stores |

## Results

- The largest snapshot of a stall with 3,000 former customers fell from 83,168 to 57,346 bytes. Two changes were
  measured only together: archiving early once a group has had 512 accounts, and denser segments. By arithmetic the
  segments give 6 kB of the 26 kB.
- Of 95 rewritten forms of two order files, no amount was misread. Scientific notation is refused on purpose, because a
  spreadsheet has rounded such a value. In a one-column file an empty cell is an empty row, and is skipped.

## Wrong guesses

- Catch-up seemed to serve the closing checkpoint, and its own test passed. On real processes a member that had missed
  only a few blocks was told to replay them from a group that no longer gossips, and waited forever. A member that had
  left between the closing checkpoint and its certificate refused that checkpoint as not newer than its own state.
- The request for a checkpoint before sleep was first tied to the `suspending` phase, and a sole voter fell asleep
  without the checkpoint. It is now part of the call to sleep.
- `huddle statement` first stopped waiting as soon as the status reported a missing quorum. On two loaded cores, 1 of 6
  end-to-end runs then saved an unclosed statement just after `dissolve`. It now waits for its timeout.
