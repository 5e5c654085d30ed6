# Bug 873: `delete` removed a leaver that the group had just made a voter

- **Found by** the device simulation.
- **Symptom.** A former till joined again, went out of range, left and deleted the stall. The stall had passed it the only vote meanwhile, and stopped for good.
- **Cause.** `delete` looked for the key only in the rosters that the leaver had seen.
- **Fix.** It also refuses a leaver outside the roster whose `Resume` is signed or queued, for 24 hours after the request to leave.
- **Variant.** The last member deleted its store while a leaver still voted with it. Such a copy now counts as unconfirmed.
- **Tests.** `leaver_is_needed_if_the_group_may_have_admitted_it_out_of_range` and `last_member_keeps_its_copy_while_a_leaver_still_votes_with_it`.
