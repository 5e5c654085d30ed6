# Bug 566: transfers that were signed near their deadline made a ticket unusable at the stall

- **Found by** a developer, a model, in the history of a collapsed `busy_stall` run. Release 0.3.0 has it.
- **Symptom.** On real nodes, a customer submitted 80 transfers out of range and returned after 51 s. 64 applied, and the other 16 and the next purchase got `limit_reached`.
- **Cause.** A draw starts a new range if the previous one is within 10 s of its deadline, so that it survives that one's lapse. This also held for equal deadlines,
  and an account holds at most 64 ranges per ticket.
- **Fix.** A draw starts a new range only if its own deadline is later. Such a backlog then takes about one range for each of those 10 s, whatever its size.
- **Test.** `transfers_that_are_signed_shortly_before_their_deadline_leave_the_ticket_usable`.
- **Cost.** None measured.
- **What remains.** Ranges never merge, so many such backlogs, or 64 rejected payments between applied ones, still reach the documented limit.
