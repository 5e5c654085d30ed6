# Bug 307, another form: only one of two branches halted

- **Found by** `branches_that_suspended_each_others_members_both_halt_when_they_meet`, when a new timer shifted its schedule.
- **Symptom.** One branch halted with a proof and the other kept voting, at 2 of 12 start times.
- **Cause.** The first branch's certificate never arrived. Queued messages were taking about the 2 s after which its senders halt.
- **Fix.** That last answer skips the queue, unless the channel is saturated. No voter was left at any of 40 start times.
- **Wrong guess.** That the first branch had halted in a sync, which sends no answer. That path remains.
