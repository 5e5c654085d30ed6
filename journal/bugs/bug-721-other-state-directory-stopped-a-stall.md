# Bug 721: one start with another state directory stopped a stall for good

- **Found by** the core tester, a model. Release 0.3.0 has it.
- **Symptom.** A till started once without its `--state-dir`. With the right one again, it still showed `too_few_intact_voters`.
- **Cause.** A store that matches no counter durably gives up its voter ids, and an only voter can get no new one.
- **Fix.** Such a store keeps its previous signer in another row. If a later opening finds the counter that matches that signer, the device has released no event
  since, so the store returns to it. It drops the entries that it signed meanwhile, because a copy may hold the same `Resume` (bug 136).
- **Rejected.** Refusing to start with another directory would also refuse a real move. Restoring the signer after the journal's replay is unsafe, because the replay
  identifies own events by the signer's ids.
- **Limit.** A store that release 0.4.0 or older opened in this way has no such row. The model check does not include this step.
- **Tests.** `only_voter_keeps_its_vote_after_starts_without_its_counter`, and the two after it.
