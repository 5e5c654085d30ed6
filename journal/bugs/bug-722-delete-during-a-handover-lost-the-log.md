# Bug 722: `delete` during a handover destroyed the only copy of final entries

- **Found by** the core tester, a model.
- **Symptom.** A founder's `leave` timed out while the only other member was fetching the log, and its user deleted the group. 5,457 of
  6,013 entries were then on no device.
- **Cause.** `delete` asked whether the group needs the leaver's vote, but not whether it needs its records.
- **Fix.** One rule covers both: `delete` refuses a leaver that is a voter or whose handover is incomplete, also if that has timed out.
- **Cost.** A leaver that goes out of range before the confirmation can delete the group only after a `wake` in range, or 24 hours after
  the last block. Customers hand over nothing, and are not affected.
- **Not covered.** A dissolution has no handover, so `delete` of a dissolved group does not wait for members that still fetch its log.
- **Still open.** The tester of this fix, a model, lost the log with a `leave` that was requested out of range and never ordered. That leaver cannot tell its own absence from a
  group that is gone, which it must be able to delete (bug 444), and members report what they hold only during a handover. No fix was tried.
  `only_holder_of_the_log_is_needed_if_it_leaves_out_of_range` is expected to fail.
- **Tests.** `leaver_is_needed_until_a_member_confirms_its_log`, `unconfirmed_log_of_an_abandoned_group_is_not_needed` and
  `no_leaver_is_needed_after_all_members_have_left`.
