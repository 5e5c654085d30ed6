# Bug 1773: a request at a dissolved stall can stay unanswered

- **Found by** the device simulation, seed 104028344 at `e889bf9a`, on a unicast medium with 20% loss.
- **Sequence.** A customer signs a purchase while a stall of four voters dissolves. One voter then deletes the stall, and joins it again.
- **Symptom.** The purchase is still pending after 180 s, with a `wake` every 30 s, although three voters have their stores. Its value stays held until the settlement.
- **Cause.** Not traced.
- **Status.** Open. `request_that_is_signed_during_the_dissolution_gets_a_result_from_three_of_four_voters` is expected to fail.
