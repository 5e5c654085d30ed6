# Bug 813: a ticket with value left was refused on its 65th visit

- **Found by** a tester, a model, that alternated between two stalls.
- **Cause.** A visit after a payment elsewhere needs a new signed range, because the offsets between belong to the other stall. An account held 64
  per ticket. The code `limit_reached` advised withdrawing a request.
- **Fix.** Version 5 holds 200 ranges per ticket, with the earlier bound of 2,048 per account. Beyond that the code is `ticket_visit_limit`, whose
  message says that the ticket still pays elsewhere. The device uses another ticket if it has one.
- **Limit.** Each range is the only evidence of its draw, so ranges cannot merge or be dropped, and a bounded state needs some limit. 200 keeps
  the account under the 16 KiB that can be archived. A ticket of 100.00 reaches it only with purchases of 0.25 or less on average at two stalls.
- **Test.** `ticket_pays_at_200_visits_that_alternate_with_another_stall`.
