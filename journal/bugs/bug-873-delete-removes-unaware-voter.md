# Bug 873: `delete` removed a leaver that the group had just made a voter

- **Found by** the device simulation.
- **Symptom.** A former till joined again, went out of range, left and deleted the stall. The stall had passed it the only vote meanwhile, and stopped for good.
- **Cause.** `delete` looked for the key only in the rosters that the leaver had seen.
- **Fix.** It also refuses a leaver outside the roster whose `Resume` is signed or queued, for 24 hours after the request to leave.
- **Test.** `leaver_is_needed_if_the_group_may_have_admitted_it_out_of_range`.
