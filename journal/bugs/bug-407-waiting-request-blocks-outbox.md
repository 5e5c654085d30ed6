# Bug 407: one waiting request blocks all later ones

Found by the clients and history testers, both models. On a device without a vote, a payment to an unknown key and a customer's refund never got a result, nor did any later request.

**Cause.** The first needed an own event as a barrier, and the second a checkpoint, and a non-voter could cause neither. `assign_nonces` stopped at the first request that waited.

**Fix.** A non-voter orders a `Barrier` entry, and asks for the checkpoint in a signed `PrerequisiteRequest`. Later requests pass one that waits, which reports `waiting_for`. A `dissolve`, a `leave`, a refund of the same payment and a payment that would take its funds do not pass it.

**Test.** `unknown_payee_fails_on_a_device_without_a_vote_and_blocks_no_refund`, `customer_gets_the_checkpoint_for_its_refund`, `later_payment_passes_a_waiting_request_unless_it_needs_the_same_funds`.

**Cost.** Requests of one node can execute out of the order of submission.
