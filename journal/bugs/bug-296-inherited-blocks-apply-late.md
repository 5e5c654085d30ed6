# Bug 296: a new stall sold before its inherited blocks applied

- **Found by** a tester of the fix, a model.
- **Symptom.** With 200 blocks, a till's next stall took 8 purchases of a blocked ticket in 6 s.
- **Cause.** `submit_ticket_block` has one block ordered at a time, so that blocks delay no payment. After a restart, the engine got its queue only from the
  node's next scan.
- **Fix.** A voter puts a ticket's queued block into its event ahead of any draw on that ticket. A sole voter orders all its queued blocks before an invited
  member's join, because that member may become a carrier without holding them. A restarted engine gets the device's blocks before its first frame.
- **Tests.** `queued_ticket_block_precedes_a_later_purchase`, `purchase_follows_blocks_that_exceed_one_payload`,
  `sole_voter_orders_its_queued_blocks_before_a_staff_join` and `restarted_group_has_the_stored_ticket_blocks_before_any_timer_runs`.
- **Result.** On real processes with 600 blocks and 10% loss, 0.4.0 took five of five blocked tickets: at the opening, after a kill, and with four voters.
  The fix took none.
- **Cost.** In that run the first staff join took 3.4 s instead of 1.6 s. Purchases that arrive behind such a join wait with it.
