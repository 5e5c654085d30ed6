# Bug 3802: a customer that paid through a relay got no result

- **Found by** a tester of the fixes for bugs 3581 and 3705, a model, on real processes. The simulator showed it in about one payment of 100.
- **Symptom.** The staff order the purchase, and the customer has no result after 45 s. Before those fixes it had signed nothing.
- **Cause on `shared_unicast`.** The customer named a voter as its server. That voter's offers arrived through the relay, but symbols travel one hop.
- **Cause on broadcast.** The voters heard the customer's requests, and the relay yielded to their offers, which the customer did not hear.
- **Fix.** On `shared_unicast` a customer neither names nor follows a member whose last message was relayed, and asks more ranks. On broadcast, every second request from the fifth unanswered one names the
  neighbor that was the only relay of a voter's message.
- **Failed attempt.** Naming the last relay of a longer path too failed `a_customer_behind_idle_customers_learns_of_its_payments`. Why was not traced.
- **Numbers.** On `shared_unicast` in the simulator, 7 of 864 payments took over 50 s, and now 1. On real processes 12 of 12 have a result within 36 s there, and 9 of 9 within 14 s on broadcast.
- **Test.** `customer_on_a_shared_unicast_channel_fetches_its_result_from_the_relay`. The broadcast case has none.
