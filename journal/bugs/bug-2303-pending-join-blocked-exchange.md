# Bug 2303: an unanswered join kept a split among all from the other phones

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** Ann's `debts` said that nobody owed anything. Ben's had shares without the newcomer, and the entry later applied with her.
- **Cause.** The split's intent included the newcomer, whose account id was not final, so it stayed unsigned and stopped later requests.
- **Fix.** During a stall it is signed with the newcomer's next id, on the condition that this id has her name. The provisional view executes unordered joins ([pending requests](../pending-requests.md)).
- **Test.** `split_among_all_is_exchanged_during_an_unanswered_join_with_its_final_shares`.
- **Cost.** With two pending newcomers it still waits, and delays nothing.
