# Bug 116: a paused or woken node reported stale data as current

- **Found by** the tester of earlier leads, a model. The second cause was a documented limit.
- **Symptom.** After a pause of 20 s, staff showed `is_current` without three final sales. A voter whose frames were delayed showed
  a current balance of 1.00 instead of 17.00.
- **Causes.** A pause was measured from the next timer, and an idle non-voter had none. A woken node also counted as current once it
  had ordered events from a third of the roster, which an access point may have buffered.
- **Fix.** An idle engine runs once per second, and a pause is measured from its last run. `poll_transmit` checks too, since it used
  to move the clock past a pause that fell inside a call. The shortcut is deleted: only an own event or salted entry is proof.
- **Costs.** One wake-up per second per device, and a wake takes one more ordering. Without a quorum, a node that was paused stays
  `catching_up`. A dissolved ledger needs no proof, because its closing certificate may never come.
- **Measured.** `absence.toml`, simulated for 160 s with absences of 60 s, seeds 1 and 2: the median catch-up took 3.2 and 2.9 s,
  against 2.4 and 2.6 s in release 0.2.0. The slowest took 4.2 and 4.5 s, against 4.2 and 4.3 s. The builds differ in other fixes too.
- **Tests.** `idle_voters_and_customers_notice_every_pause_of_over_three_seconds` and
  `delayed_frames_do_not_make_a_returning_node_current`.
