# Bug 2835: an empty memo made a split a cash repayment

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** `split 30 Ann` was shown as repaid in cash, and `repay --memo` had no recipient in `history`.
- **Cause.** The ledger does not distinguish them, and the fix of bug 2322 guessed from an empty memo.
- **Fix.** A sole debtor is always the `counterparty`. Only a memo that starts with "Cash repayment", the default of `repay`, labels a repayment.
- **Test.** `history_and_cancellations_state_what_happened`.
- **Cost.** `repay` with another memo is labeled as a split; prefixing it would change the caller's reference. A `repay --id` without a memo that is repeated across the upgrade conflicts.
- **Later fix.** After [bug 2920](bug-2920-repay-changed-its-request.md) removed that default, `repay` adds the prefix to every memo unless the caller has chosen the id, because only a chosen id is
  repeated: `repayment_is_labeled_with_or_without_a_memo`. A memo then has 16 bytes less.
- **No room in the entry.** Version 5 rejects a share of zero, shows a total above the shares, and logs no condition. Release 0.5.0 returns the whole memo as `reference`, also an invisible mark,
  and finds a repeated id by a tag that covers it.
- **Not chosen: pick the memo by the account's history.** A restored store without a quorum cannot know which form its lost store sent for that id. The wrong one has another tag, and counts twice.
- **Open** with `--id`: `repayment_with_a_chosen_id_is_labeled` is expected to fail.
