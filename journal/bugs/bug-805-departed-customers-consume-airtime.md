# Bug 805: former customers of absent stalls took over half of the channel

- **Found by** the tester of repeated visits, a model.
- **Symptom.** After one pause, 30 idle devices that had each bought at 10 stalls kept sending, with every till out of range.
- **Cause.** A pause makes a node prove that it is current. A customer did that with sync requests, probes and a `Barrier`, and never gave up.
- **Fix.** On a broadcast medium, a customer with nothing pending stops after 10 s of running time without a sign of its stall. A voter's
  frame, a beacon that is ahead, or a client's request ends the silence. Other customers' frames do not.
- **Cost.** An idle customer that hears only other customers stays `catching_up` after a pause, until it pays, runs `wake` or gets new events.
- **Tests.** `departed_customers_are_silent_after_a_pause_and_current_on_their_return`, `purchase_of_a_dormant_customer_applies_without_delay`
  and `dormant_customer_learns_of_a_dissolution`.
