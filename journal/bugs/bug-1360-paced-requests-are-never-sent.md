# Bug 1360: a customer's paced requests were never sent

- **Found by** the campaign's first 100 stalls, of which 5 were stuck.
- **Symptom.** After an outage of some seconds, a customer with two or more purchases stayed `unanswered` for good at a till that it could reach. Their value stayed held.
- **Cause.** Its queries slow down to one per 4 s while none of several requests is answered. A request is sent only within 2 s of the stall's last answer, so every query held only polls.
- **Fix.** A query that has a request to send follows that answer within 1 s.
- **Test.** `several_requests_that_an_outage_delayed_are_sent_once_the_stall_answers`.
