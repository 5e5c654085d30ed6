# Bug 558: a covered purchase behind a rejected payment was rejected as `draw_overlap`

- **Found by** the core tester, a model. Release 0.3.0 has it.
- **Symptom.** A repeated top-up, a transfer and a purchase were pending together. With 49.00 on the ticket, the transfer got `insufficient_funds` and the purchase `draw_overlap`. No value was lost.
- **Cause.** Draws were sized by a balance that counted pending entries as applied, and extended the range of a pending draw. Any rejection, also `lapsed` or `account_archived`, invalidated both.
- **Fix.** On a device with tickets, a payment waits for the pending entries that change its balance, unless the final balance covers it and all of them. Later debits
  do not pass it, and a shortfall is not final meanwhile. A transfer may still extend pending draws that can apply, and is signed again, with new offsets, after `draw_overlap`.
- **Also fixed.** The seeded test showed that a restart signed a waiting transfer before the engine had its tickets, so that it got `insufficient_funds`.
- **Failed attempt.** With every transfer waiting, 50 transfers of one customer took 20 s instead of 0.8 s.
- **Tests.** `covered_payment_applies_once_after_rejected_entries_restarts_and_restores`, `payment_applies_after_an_earlier_draw_lapses`, `overlapping_transfers_apply_once_after_the_draw_that_they_extend_lapses`.
- **Cost.** A payment's timeout runs while it waits. One that a restored store would have to sign fails as `store_restored`, because the lost store may have reported it as lapsed.
  A leave or dissolve waits for the device's transfers from tickets. An id that 0.3.0 reported as `draw_overlap` executes if it is repeated after a wipe.

## Undone, so the bug is open

The fix and its tests, described above, are in commit `5e09184` and `32b9653`. With the fixes of 274, 275, 557 and 558 together, seed 922193651 of `busy_stall` had a p99 of 92 s,
2,384 rejected transfers and 40 reported violations, and did not converge. Without them it had 13 s and none. The one violation that was read names one applied
payment at one position, both with and without its submission id. Which fix causes this was not isolated. The bug has no expected-failure test.
