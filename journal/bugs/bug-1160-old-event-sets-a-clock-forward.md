# Bug 1160: an event from before an outage sets its voter's clock forward

- **Found by** a sweep of outages during a purchase by a customer without a ledger, which then buys again.
- **Symptom.** After 90 s without a quorum, a till marked the next sale as late although it was timely. A seller refunds such a sale unless staff accept it.
- **Cause.** An event from before the outage was ordered after the group's clock had advanced. Its voter was taken for one whose wall clock
  was set back, and got an offset of the outage's length. It is the counterpart of [bug 1020](bug-1020-outage-sets-the-group-clock-back.md).
- **Fix.** In version 5 a voter that is behind is aligned only once its events in a block cite the last ordered events of all but `f` voters.
  One of those vouched for the clock's reading, so the event is newer than that reading. The rule needs no new state in snapshots.
- **Cost.** A voter whose clock was set back can be aligned some blocks later, and not while more than `f` voters are silent.
- **Tests.** `voter_that_is_behind_is_aligned_only_once_it_cites_the_ordered_events` and
  `sale_that_an_outage_of_a_busy_stall_delays_is_late_and_the_next_is_timely`.
