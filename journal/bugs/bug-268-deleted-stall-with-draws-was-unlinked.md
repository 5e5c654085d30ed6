# Bug 268: a deleted stall with draws but no sale was not named

- **Found by** the operator tester, a model.
- **Symptom.** A customer paid a staff member 40.00 from a ticket and redeemed a top-up. After `dissolve`, `delete` and `stall open`, `settle` exited with
  status 0 without that stall's statement, and `reissue` issued 50.00 of a remainder of 10.00.
- **Cause.** `delete` took a stall without a sale out of the chain.
- **Fix.** No stall leaves the chain. An empty stall that was deleted without a statement would then block every `reissue` for good, so `delete` keeps the
  statement of a dissolved stall without a sale, and `ticket evidence` exports it. On a device that records several branches, a branch of only such stalls
  is the last choice.
- **Tests.** Those of bug 267, `new_stall_names_a_deleted_one_whose_statement_is_kept_if_it_had_no_sale` and
  `new_stall_prefers_another_branch_to_one_that_was_deleted_without_a_sale`.
- **Cost.** That statement outlasts `--discard-records`, and the operator must collect it.
- **Rejected.** Also testing for draws and deposits. Any skip forks the chain for a backup or a staff device that still holds the skipped stall.
