# Bug 418: on unicast, a member that had left fetched nothing

- **Found by** the membership and clients testers, both models.
- **Symptom.** After a refund and a dissolution, `wake` and `balance` left the old debt, and the statement was not closed.
- **Cause.** The node stopped peer discovery by the phase, which stays `left` during a refresh.
- **Fix.** Discovery follows `Engine::is_radio_on`, and a refresh notifies when it starts. `huddle statement` now refreshes as
  `balance` does, and `huddle wake` reports the result instead of `not_member`.
- **Cost.** Out of range, such a member's `statement` takes the 10 s of the refresh.
- **Test.** `member_that_left_fetches_a_refund_and_the_dissolution_over_unicast`.
