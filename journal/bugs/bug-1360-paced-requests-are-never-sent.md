# Bug 1360: a customer's paced requests were never sent

- **Found by** the campaign's first 100 stalls, of which 5 were stuck.
- **Symptom.** After an outage of some seconds, a customer with two or more purchases stayed `unanswered` for good at a till that it could reach. Their value stayed held.
- **Cause.** Its queries slow down to one per 4 s while none of several requests is answered. A request is sent only within 2 s of the stall's last answer, so every query held only polls.
- **Fix.** A query that has a request to send follows that answer within 1 s.
- **Second cause.** Only a quorum's answer counted as a sign of the stall. At 30% loss and one query per 4 s, one of two voters answered each time, and the retries ended. Any voter's answer now counts.
- **Limit.** Retries still end if all queries of 10 s after the deadline are lost, which are only two or three.
- **Tests.** `several_requests_that_an_outage_delayed_are_sent_once_the_stall_answers` and `retries_outlast_the_deadline_while_a_minority_of_the_voters_answers`.
- **Not the product.** Two of the five runs had unsigned purchases that lapsed early after a step of the customer's clock, which the benchmark took for pending.
