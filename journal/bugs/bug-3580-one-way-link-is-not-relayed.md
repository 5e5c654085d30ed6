# Bug 3580: a customer with a one-way link to the staff was not relayed

- **Found by** the radio tester, a model, on real processes. Release 0.5.0 has it too.
- **Symptom.** A customer with a ledger hears the staff, but only another customer hears it. Its purchase has no result after 50 to over 70 s. It pays if it does not hear the staff either.
- **Cause.** `Router::originate_message` takes any member that it has heard for a neighbor, and sends it one datagram that nobody relays.
- **Fix.** A customer's later clock queries and carry requests [take a relay](../relayed-customers.md), whatever their route.
- **Tests.** `customer_that_hears_the_till_without_being_heard_pays_through_another` and `customer_that_the_staff_do_not_hear_pays_on_every_medium`.
