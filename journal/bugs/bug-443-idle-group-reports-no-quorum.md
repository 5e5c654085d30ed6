# Bug 443: a connected idle group reported "No quorum"

- **Found by** the core tester, a model.
- **Symptom.** After joins, or a sleep and wake, `status` named present voters as missing until somebody paid.
- **Cause.** An idle voter sends only summaries, which name no sender. They count for a voter once one of its events has arrived from
  that peer, and a new voter id has no event if the group falls idle at once.
- **Fix.** In an idle group, silence counts only against a voter whose frames this node can recognize, or once it hears no frame at all.
- **Cost.** If any other voter goes while the group is idle and audible, it is listed only 2 s after the next payment stalls, or once the
  pings have woken the group.
- **Option not built.** A summary that names its sender would list it sooner, but not help voters that are several hops away.
- **Tests.** `idle_group_reports_missing_voters_only_while_they_are_out_of_range` and `stalled_group_reports_voters_that_have_signed_no_event`.
