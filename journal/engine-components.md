# Engine components

## Problem

`impl Engine` spanned 53 files, and any of its methods could write any field. No file could be read alone.

## Result

| | Before (b916d4b0) | After |
| --- | --- | --- |
| Files with `impl Engine` | 53 | 10 |
| Their lines | 11,001 | 3,882 |
| Methods of `Engine` | 646 | 300 |
| Of those, public | 115 | 115 |
| Fields of `Engine` | 50 | 57 |
| Files in `crates/huddle-engine/src` | 103 | 128 |
| Their lines | 20,149 | 23,067 |
| Without imports, comments and blank lines | 14,822 | 16,767 |

`.ci/lint` fails above ten files, or if code outside `src/engine/` names `Engine`.

**The line count was not to grow, and the extractions added 2,717 lines.** The rest of the difference is other work. The causes are the imports and headers of
new files, about 25 public calls that now delegate, signatures that name their inputs, and accessors. Almost no dead case was found: the compiler had already
flagged unused code, and the branches for old releases serve archives. The fields rose because some structs held unrelated state, and were split.

## Pattern

A component reads through `NodeView`: the time, the keys, the ledger, the store, and a copy of a few flags that other components decide (`NodeStatus`). It
writes through `Context`, which adds the mutable store, randomness, a deadline and a list of `Effect`s. The engine applies those after the call.

| Option | Why not |
| --- | --- |
| A context and an output enum per component, as `LogReplication` and `Till` have | Twenty components would repeat the same ten fields and the same dispatch. |
| A trait per component that `Engine` implements | It keeps the call cycle, under another name. |
| Store writes as returned values | Claiming a lost entry deletes a row and reads the table again in one call. The store already buffers writes until `CommitPipeline` commits. |
| The outbox and the signer in `Context` | Every component could then sign. They are arguments, so a signature shows who changes them. |

`NodeStatus` is a snapshot. Where a step changes a flag that the next one reads, such as a halt, a pledge or a new roster, the engine makes two calls.

Three callbacks ran in the middle of a loop, and became return values:

| Callback | Now |
| --- | --- |
| Signing draws returned ticket value, which could commit the store during the assignment of nonces | `Attempt::NeedsTicketReturn` |
| Refusing a request started a barrier, which queued an entry | `Attempt::NeedsBarrier` |
| An export swapped the engine's ledger for the durable prefix | `StatementBuilder` gets a view with that ledger |

## What does not fit the design

| Design | Code | Reason |
| --- | --- | --- |
| `Replica` owns consensus and the ledger | They stay fields of `Engine`. `EventIntake`, `OrderState` and `SyncTrigger` hold the logic around them. | Each record updates five components before the next executes, and some of them read the ledger at that record. |
| `Submissions` owns the outbox | `Outbox` is separate, and `OutboxEditor` borrows both | Membership, carrying, the signer and the reader use it too. |
| No component calls another | `VoterRenewal` drives the `Signer`. `GroupReader` and `OutboxEditor` use the `Planner`, and read the `CommitPipeline`. | A pledge and its announcement are one step. The other uses are read-only. |
| Private fields | `Report`, `OrderState` and the borrowed views have public ones | They are plain data. |
| `SigningPermit`, `CompleteHistory`, `participation: Option<_>`, `DrawRequested` | Not built | The rules are still `NodeStatus::signing_voter`, `Planner::depends_on_unknown_entries`, `is_archive` and the `TicketStore` trait. |
| About five files of glue | Ten, which still call each other | `update_outbox`, `take_turn`, `leave` and the refund of late sales sequence several components, and still hold conditions. |

## Checks

Two batches were compared with their bases on the traces of 200 device-simulation seeds, and on the reports and histories of four short scenarios (`kitty`, `stall`,
`crashes` with 10 members and `dishonest` with 19). All 208 files were identical each time, whereas the commits between the two bases changed 98 of them. The batches
cover every extraction except `CommitPipeline` and that of membership, freshness and the monitors.

One known difference showed in no trace: after a failed sync, the export of a receipt that needs no journal attempts the sync twice.

Building the views and applying effects takes about 1.5% of the samples in a profile of `steady` with 20 members, in the debug build at opt-level 2. It was
measured once, after the first batch. Two alternating runs of 60 s gave 22.2 and 22.3 s of CPU before, and 23.3 and 18.7 s after, on a loaded machine.
