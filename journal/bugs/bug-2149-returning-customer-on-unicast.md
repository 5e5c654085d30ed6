# Bug 2149: on unicast, a returning customer never found a moved till or a failover stall

- **Found by** the tester of interfaces, a model.
- **Symptom.** A first-time customer paid within a second, and a returning one lapsed at every attempt.
- **Cause.** A customer learns an address from the probe with which staff answer its broadcast, and staff sent that only to unknown addresses.
- **Fix.** Staff probe back each time, except in answer to other staff's probes.
- **Cost.** One more datagram per probe of a known customer.
- **Test.** `returning_unicast_customer_finds_a_till_at_a_new_address`.
