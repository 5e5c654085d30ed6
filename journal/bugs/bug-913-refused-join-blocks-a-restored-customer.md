# Bug 913: after a refused join, a restored customer could never buy at that stall

- **Found by** the purchase tester, a model, while it reissued tickets on real processes. Release 0.4.1 has it too.
- **Symptom.** A stall refused a newcomer's blocked ticket. The device was restored or moved, and got a valid ticket. It stayed in `joining`, and each purchase lapsed.
- **Cause.** The step that halted the group went on to queue a `Barrier` with nonce 0. The new `Join` followed that entry, which cannot execute without an account.
  An intact store revokes those nonces when it replaces the ticket, but a restored one joins anew.
- **Fix.** A refused join ends the step, so no entry gets a nonce.
- **Test.** `moved_customer_whose_join_was_refused_pays_with_a_new_ticket`.
