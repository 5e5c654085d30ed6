# Bug 1140: a host that repeated the id of its earlier vote ended the group

- **Found by** a developer, a model, from reading the code. An engine test reproduces it.
- **Symptom.** A member votes to dissolve, is appointed, loses its store and repeats that id. The group dissolves, and the id has a second result.
- **Cause.** A host's `Dissolve` does not wait for lost history, on the ground that an earlier one would have ended the group. A vote does not.
- **Fix.** The state records each account that has asked to dissolve without ending the group, or has a `Void`, which hides its request. Such a host waits for its history like any other request.
- **Cost.** If that history is lost for good, it must use an id with `new_id_prefix`, as the command line does by default.
- **Customers.** A customer's `Void` is not recorded, because the state would grow with the customers. So every customer that becomes a member or a host is recorded.
- **Tests.** `host_that_lost_its_store_repeats_its_earlier_vote_without_ending_the_group` and `customer_that_becomes_a_host_may_have_voided_a_request_to_dissolve`.
