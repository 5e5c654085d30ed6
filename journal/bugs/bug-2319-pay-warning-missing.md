# Bug 2319: `pay` did not warn of an open share

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** For a pending expense, or one of an earlier group, the debt doubled with no warning.
- **Cause.** The warning read only the selected group's final requests.
- **Fix.** It reads who owes whom.
- **Test.** `continuation_without_a_quorum_is_not_continued_and_is_missed_if_its_store_is_damaged`.
- **Cost.** One read of the debts per `pay` in a kitty.
