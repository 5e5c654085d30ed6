# Bug 558: a covered purchase behind a rejected payment was rejected as `draw_overlap`

- **Found by** the core tester, a model. Release 0.3.0 has it.
- **Symptom.** A repeated top-up, a transfer and a purchase were pending together. With 49.00 on the ticket, the transfer got `insufficient_funds` and the purchase `draw_overlap`. No value was lost.
- **Cause.** Draws were sized by a balance that counted pending entries as applied, and extended the range of a pending draw. Any rejection invalidated both.
- **Fix.** On a device with tickets, a purchase waits (`earlier_request`) for the pending entries that change its balance, unless the final balance covers it and all of them.
  Later debits do not pass it, and a shortfall is not final meanwhile. Other payments wait only behind a signed purchase or a draw that can no longer apply.
- **Also fixed.** The seeded test showed that a restart signed a waiting transfer before the engine had its tickets, so that it got `insufficient_funds`.
- **Tests.** `covered_purchase_applies_once_after_rejected_entries_restarts_and_restores`, `payment_applies_after_an_earlier_draw_lapses`,
  `transfers_overlap_and_a_purchase_reports_why_it_waits`.
- **Cost.** One ordering delay per dependent payment, during which its timeout runs. One that a restored store would have to sign fails as `store_restored`.

## Still open

A covered transfer from tickets can be rejected as `draw_overlap` or `insufficient_funds` if it was signed before the result of an entry that is rejected or lapses.
`covered_transfer_applies_after_rejected_entries` and `transfer_applies_after_an_overlapping_transfer_to_its_payee_lapses` are expected to fail. Four attempts failed:

1. **Every transfer waits.** 50 transfers of one customer took 20 s instead of 0.8 s.
2. **A transfer waits for those with an earlier deadline.** That test passes, but the p99 of `busy_stall` on four seeds rose from 9 to 14 s to 21 to 44 s.
   In the one run that was examined, the longest delay grew for as long as the load lasted, toward the 60 s at which transfers lapse.
3. **A transfer is signed again after `draw_overlap`** (commit `5e09184`, undone). One request then has several log entries. After a wipe, an id that 0.3.0 reported as rejected
   executes. Transfers that were signed again near their deadline also ran into [bug 566](bug-566-late-transfers-exhaust-ticket-ranges.md).
4. **A transfer waits unless all pending ones draw on tickets for the same payee** (commit `17c37d9`, undone). It caused
   [bug 567](bug-567-steady-transfers-to-two-payees-lapsed.md) and [bug 568](bug-568-transfers-on-credit-lapsed-with-a-spent-ticket.md).

## The collapse of `busy_stall` on seed 922193651

| Build | p99 | Rejected | Violations |
| --- | --- | --- | --- |
| Neither change, or attempt 3 alone | 12.5 s | 0 | 0 |
| The first fixes of 274 and 275 (`c0692e8`) alone | 95 s | 2,954 | 0 |
| Both | 92 s | 2,384 | 40 |

`c0692e8` caused the backlog. Transfers then lapsed, and attempt 3 signed their successors again. The benchmark matches an entry without an id to a submission
by payer, payee and amount. It gave the id to the rejected first entry, so the payee's report of the second had no id, and the payer's had one.
The reports of that position were otherwise equal. With the present fix, that seed and six new ones of `busy_stall` and `walk_up` give the same figures as without it.
