# Bug 1021: a purchase at a dissolved stall stays pending

- **Found by** the device simulation, in 6 of 2,000 seeds. No release had it.
- **Symptom.** A signed purchase at a dissolved stall of four tills never got its result, and held its value.
- **Cause.** After the first share the customer only polled. A voter answers a poll from its index, which holds no `never_ordered` result.
- **Fix.** The customer keeps sending the request while a share has that result.
- **Test.** `dissolved_stall_s_result_arrives_although_its_first_shares_are_lost`.
