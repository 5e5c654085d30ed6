# Bug 572: `members` and `requests` printed old state with no notice

- **Found by** the clients tester, a model.
- **Symptom.** After a restore out of range, a paid share read `unpaid`, and a balance of -30.00 read 0.00.
- **Cause.** They ignored `is_current`. So did `status`, and `statement` for a group that is not closed.
- **Fix.** All four warn on standard error, also with `--json`. `balance`, `history`, `stall sales` and `export` already warned, and `ticket list` marks restored tickets.
  `pending`, `wait`, `groups` and the lists of proofs describe this node, and are unchanged.
- **Test.** `reading_commands_warn_only_on_a_node_that_is_not_current`.
