# Bug 2760: a dissolution overtook the expenses that another voter held

- **Found by** a developer, a model, in the device simulation after the fix of bug 2301, and by the kitty tester as bug 2830.
- **Symptom.** The host held none of Ben's four expenses, and had asked to dissolve. At the revival the closing statement had one.
- **Cause.** The holder submitted its runs two or more carrier delays after the stall, and the host's barrier passed sooner.
- **Fix.** In a roster of up to 9, a voter puts its held runs into its next event, also during a stall. In a larger one it does so once it has received a *notice*, which is a
  marked `Barrier`. A `Dissolve` is signed only after its notice is ordered.
- **Not chosen.** Making the host wait would not help one that slept through the stall. Submitting at once at every size would let each of 40 holders carry every run after a partition.
- **Tests.** `dissolution_at_the_revival_follows_the_expenses_that_another_voter_holds` and `dissolution_follows_the_expenses_that_another_of_ten_voters_holds`.
- **Cost.** Each of those voters may carry the same runs once. A large kitty's log has one more `Barrier`. A holder or host on 0.5.0 keeps the race.
