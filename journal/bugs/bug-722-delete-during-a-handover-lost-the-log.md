# Bug 722: `delete` during a handover destroyed the only copy of final entries

- **Found by** the core tester, a model.
- **Symptom.** A founder's `leave` timed out while the only other member was fetching the log, and its user deleted the group. 5,457 of
  6,013 entries were then on no device.
- **Cause.** `delete` asked whether the group needs the leaver's vote, but not whether it needs its records.
- **First fix.** `delete` refused a leaver whose handover was incomplete, for 24 hours. The tester of that fix, a model, lost the log with a
  `leave` that was requested out of range and never ordered. A dissolved group was not covered either.
- **Fix.** `delete` refuses every copy that no member has confirmed, in any phase and with no time limit. `--discard-last-copy` overrides that.
  See [log-replication.md](../log-replication.md).
- **Tests.** `only_holder_of_the_log_is_needed_if_it_leaves_out_of_range`, `copy_stays_unconfirmed_in_an_abandoned_group`,
  `unconfirmed_copy_is_deleted_only_with_discard_last_copy`, `huddle-engine/tests/engine/confirmations.rs`, and the simulation's oracle `last_copy`.
