# Bug 3824: true limits left a founder's payee unpaid

- **Found by** the tester of the last fixes, a model, on real processes. No release had it.
- **Symptom.** Uli's balance at Tia's stall, which had no list, covered his advance to Mia. Her 20.00 was reserved, no notice named Uli, and his limit of 0 did not release it.
- **Cause.** Limits applied only after the reserves had spread from founder to payee.
- **Fix.** A limit also lowers what spreads, and the batch names such a founder as `UNDECIDED`.
- **Test.** `limit_of_a_founder_releases_the_reserve_of_its_payee`.
- **Cost.** A further field in such a line of `batch-N.json`.
