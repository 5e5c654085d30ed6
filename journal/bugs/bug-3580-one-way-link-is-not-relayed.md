# Bug 3580: a customer with a one-way link to the staff is not relayed (open)

- **Found by** the radio tester, a model, on real processes. Release 0.5.0 has it too.
- **Symptom.** A customer with a ledger hears the staff, but only another customer hears it. Its purchase has no result after 50 to over 70 s. It pays if it does not hear the staff either.
- **Cause,** as the tester found it. `Router::originate_message` takes any member that it has heard for a neighbor, and sends it one datagram that nobody relays.
- **Attempt.** None. A sender could flood a carry request after several unanswered ones, whatever its route.
- **Test.** `customer_that_hears_the_till_without_being_heard_pays_through_another` is expected to fail. On each of its 15 seeds a payment is pending after 40 s. In its control, with no link in either direction,
  the slowest of five payments takes 4 to 21 s.
