# Bug 2150: on unicast, the printed code stopped selling after a handover

- **Found by** the tester of suspected losses, a model.
- **Symptom.** Purchases lapsed, although the former till still ran at the code's only address.
- **Cause.** A device that has left stops its discovery.
- **Fix.** It answers customers' probes with the stored addresses of the other members.
- **Limit.** Once that device is off, only a broadcast on a shared LAN, or a new code, finds the stall.
- **Test.** `former_till_on_unicast_refers_customers_to_its_successor`.
