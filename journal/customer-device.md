# A customer's device

## Problem

A [customer without a ledger](light-customers.md) needs a host for its state machine: ids, ticket offsets, receipts and returned value, under restores and
moves. Each visited stall used to cost a store, two descriptors and an engine that saw every frame. Every client addressed a purchase as a submission of a group.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How clients see a visited stall | A `Group` without an engine, built on demand from the device store. Routes, commands, bindings and the wallet's screen stay. | A separate handle and routes: each of the four clients would branch on the kind of code. Only the cross-stall list and the summary are new. |
| Where purchases live | Rows of the device store, so a restore of the data directory loses none, and a request and its offsets share a transaction | A file per stall has two commits per signature, which is the cause of bugs 206 and 910. |
| A ticket's usage | One end offset, and one sum of returns | Ranges per stall, as for members, make the row that each purchase rewrites grow with the stalls. |
| Commits per purchase | Three: unsigned, signed, answered. The first overlaps the first round trip. | Signing in the first saves one sync on a repeated visit. But a failed sync may leave that request on disk with nothing in memory to overwrite it. |
| A failed sync of a signature | The next write repeats the rows' previous values | Otherwise the next purchase reuses the offsets, and a restart sends both requests. |
| A top-up's remainder | Its value, less this device's purchases and what the stall last reported of others ([bug 1212](bugs/bug-1212-top-up-balance-ignores-other-device.md)) | A stored remainder is credited twice if a status and a refund cross. |
| `delete` | Hides the stall | The receipts prove returned value, and the ids keep a repetition from paying at the vendor's next stall. |
| UDP unicast | The members' handshake under a key from the group id, with a stateless cookie | The code's four addresses alone miss staff that join later, and cannot reach a quorum of seven. Answering any source would reflect traffic. |
| The former kind of code | Kept behind `--with-ledger` | It is the only way to relay a distant customer, and gives a sole till further copies of its log. |

## Wrong guesses

- The reason of a request that was never ordered was first derived from the stall's last known state. The device simulation showed it changing, in 15 of 2,000
  seeds. The stall signs no cause, so the reason is now `never_ordered`.
- A purchase beyond the funds was first stored, and withdrawn once the stall had shown no refund. That used up its id. It now waits up to 3 s and is an error.
- Former staff that pay as customers have both a store and a visit. Their streams first followed only the visit, and so missed the end of their own leave.

## Measured

Development builds, on a machine with a load average of 50 to 70.

| Test | First | Last |
| --- | --- | --- |
| `many_customers`: a real till and real customers on a lossless radio. Bytes that one first purchase sends and receives, the least of five. The 10,000 earlier customers come from one process, each with its own ticket. | 465 (the other four: 503 to 606) | 468 (all five), after 10,000 |
| `HUDDLE_STALL_COUNT=1000 visited_stalls`: CPU time of `pay_code`, the least of 50 | 412 µs | 409 µs, at stalls 951 to 1,000 |

After 1,000 stalls the process had its initial descriptors and threads. Neither test measures the till's CPU time or latency.

## Open

- `GET /v1/groups` lists every visited stall. The wallet's home screen reads it, and so does a command that may select one. That is not measured. A start reads all rows.
- A refund by a stall whose till is then lost never reaches the device, because no quorum signs it. It is the ticket's leftover at settlement.
- Of two devices of one key that spend a top-up without a refresh between them, the second gets `draw_overlap`, and must pay with a new id.
- The audit's stall workload still uses `--with-ledger`, because its checker reads each customer's log.
