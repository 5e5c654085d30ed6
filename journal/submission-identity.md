# Binding a submission to its entry

## Problem

Only the payer's store knew which entry belonged to which id. After a disk loss, the [promise check](promise-check.md) saw a
new payment take the result of an equal old one, and about 100 repeated ids per run pay twice.

## Options

| Option | Result |
| --- | --- |
| Assign no nonce until the process has been current (5ccab50) | It had to exempt a leaving node, which never becomes current in an idle group, and one with no account. It also delayed the first payment after each restart, and did nothing for repeated ids. |
| A tag in each entry | Ends false confirmations. It does not end double payment: see below. |
| A tag, and a barrier entry after each restart | Not built. A carried run of the lost store can wait in a voter's queue, and execute from its middle after the barrier. |
| A tag, and a digest of the account's earlier entries in each run (chosen) | Needs no notion of being current, so the rule of 5ccab50 is gone. |

The tag alone fails like this. The lost store signed X at nonce 5, which is not final yet. The new store signs Y at 5 and the
repeated X at 6. The old X executes, the new run executes from its second entry, and X is paid twice. Naming only the preceding
entry fails too, if both stores have the same entry in the middle, so the digest is a hash chain.

## Sizes

- The tag has 48 bits. With 421,000 lost entries, which is the busiest payer's six hours, a new request collides with a
  probability of 1.5e-9, and must also be an equal transfer to be confirmed falsely. An intact store compares whole ids. With 64
  bits every node's log would grow by another 6.5 MB.
- The tag covers the request as well as the id. A split or a refund cannot be restated from its entry, so an id-only tag could not
  tell a repetition from a conflict. The price is that a lookup by id alone finds nothing after a disk loss.
- The digest has 32 bits, since only its own account can cause a collision, and only in the race above.

## Cost

A plain transfer takes 11 bytes on the air instead of 5, plus 6 per run, and 12 in the log instead of 6. After a disk loss,
payments wait until the account's history is fetched.

| `sim scenarios/steady.toml --seed 32 --set duration_s=30` | Period | p50 | p99 |
| --- | --- | --- | --- |
| 5f53954, without tags | 274 ms | 701 ms | 893 ms |
| b8394f0, with tags | 294 ms | 732 ms | 943 ms |

Omitting the digest where a run continues its voter's previous one would save about 1.4 of an event's 92 bytes, and needs more
state in each account. It was not built.

## Check

`python3 -m audit run --seed 21` with 15 disk faults and kills passed with the checker's allowance for a second payment removed:
14,979 submit calls and 7,093 transfers. Eight ids that were lost with a disk and then sent with another amount executed once
per amount.

Seed 22 with all 22 kinds of fault, at 32c7edc, first reported 551 payments as final without a quorum. The audit's relay still
matched the emulator's former datagram format and so partitioned nothing. With the relay corrected, the same seed passed: 21,102
submit calls and 10,200 transfers. That correction had no second reviewer.
