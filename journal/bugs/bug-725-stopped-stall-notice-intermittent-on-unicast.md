# Bug 725: on unicast, staff saw a stopped stall's notice only at times

- **Found by** the core tester, a model. 13 of 40 statuses had the notice of bug 468.
- **Cause.** The notice required silence at the till's address, from which the restored till still sent gossip frames.
- **Fix.** A report that comes from that address applies until the voter signs an event, or for 30 s.
- **Cost.** Whoever replays such a report from the till's address can show a false notice at an idle stall, until its next event.
- **Test.** `staff_report_a_restored_sole_voter_without_interruption_on_unicast`.
