# Bug 3462: a kitty that had lost too many stores exchanged no pending entries

- **Found by** a developer, a model, with `random_outages.rs`.
- **Symptom.** Three of seven voters restored backups. With everybody in range, three members' provisional debts lacked an expense that the other four counted.
- **Cause.** The exchange ran only if too few voters were heard, and a voter that has lost its store is heard.
- **Fix.** It also runs during a stall with a store notice.
- **Tests.** `members_of_a_kitty_that_has_lost_too_many_stores_exchange_their_entries`, and seed 6 of `random_outages.rs`.
