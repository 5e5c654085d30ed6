# Bug 287: a repeated `stall reopen` founded another stall

- **Found by** the operator tester, a model.
- **Symptom.** Without `--group`, the second command founded a third stall. Customers paid the second, whose sales `stall sales` did not list.
- **Cause.** The command selects the replacement by default, and the node replaced that although it took payments.
- **Fix.** `reopen_stall` returns a working replacement that this device founded, and refuses while that is asleep. It still replaces one that is restored, has no
  quorum, or has older ledger rules.
- **Test.** The seeded sequences of `huddle-node/tests/node/stall_chain.rs`. `deleting_an_empty_stall_keeps_its_successor_the_latest` reopened a working
  replacement in its setup, and now dissolves it first.
- **Cost.** With several voters the check waits up to 3 s. To give a working replacement a new code on the same till, dissolve it and run `stall open`.
