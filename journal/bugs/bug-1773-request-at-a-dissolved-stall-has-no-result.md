# Bug 1773: a request at a dissolved stall can stay unanswered

- **Found by** the device simulation, seed 104028344 at `e889bf9a`, on a unicast medium with 20% loss.
- **Sequence.** A customer signs a purchase while a stall of four voters dissolves. One voter then deletes the stall, and joins it again.
- **Symptom.** The purchase is still pending after 180 s, with a `wake` every 30 s, although three voters have their stores. Its value stays held until the settlement.
- **Cause**, from a trace of each voter's queries. `NeverOrdered` needs the request's terms, which the customer sends again only once a quorum reports the sale as unknown. A voter that still holds the request as pending reports nothing.
  The carrier's event was never ordered, so it held the request for ever. The other voters dropped theirs after 10 s, but by then one had deleted the stall.
- **Fix.** A dissolution drops every pending request. In that seed, the result arrives 1.1 s after the dissolution.
- **Tests.** `request_that_races_the_dissolution_gets_a_prompt_result`, and the seed in `request_that_is_signed_during_the_dissolution_gets_a_result_from_three_of_four_voters`.
