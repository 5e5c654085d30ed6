# Bug 3366: on unicast, one lost probe delayed a purchase by up to a minute

- **Found by** the tester of clients, a model, on real processes.
- **Symptom.** With 20% loss and three staff devices, the slowest eight of 40 new customers waited 6 to 60 s, and one purchase did not succeed.
- **Cause.** The customer stopped probing at the till's reply. But the till sends frames only to an address that has echoed its own probe, which it sent once. The same holds after a restart of the till.
- **Fix.** A customer probes each link three more times after a frame, until the link sends one. That works with tills of 0.5.0, and staff keep no further state. The slowest of 40 took 1.5 and 1.4 s in two runs.
- **Test.** `link_is_probed_after_a_customers_frame_until_it_sends_one`.
- **Cost.** Staff that do not answer purchases get up to three probes for each of a customer's frames, and at most four per second.
