# Bug 296: a new stall sells before its inherited blocks apply (open)

- **Found by** a tester of the fix, a model.
- **Symptom.** With 200 blocks, a till's next stall took 8 purchases of a blocked ticket in 6 s.
- **Cause.** `submit_ticket_block` has one block ordered at a time, so that blocks delay no payment.
- **Not fixed**, and no fix was tried, for lack of time. The till would have to order a ticket's queued block before any draw on that ticket.
- **Test.** `queued_ticket_block_precedes_a_later_purchase`, expected to fail.
