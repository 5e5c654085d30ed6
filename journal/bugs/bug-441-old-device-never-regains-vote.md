# An old device did not get its vote back in an idle group

Found by the tester of the recovery fixes, a model. One of four voters returned to its old device, which stayed `following`. One more absence then stopped the group.

**Cause.** Since the fix of bug 409, a replaced device waits until the ledger calls its replacement silent. Silence is measured in blocks, and an idle roster of `min_voters` orders none.

**Fix.** A replaced device has a `Barrier` ordered every 400 ms until the order shows its replacement to be live or silent. It does so once it is current, and whenever the replacement has missed three blocks.

**Test.** `old_device_takes_over_in_an_idle_group_when_it_starts_after_its_replacement_stopped`.

**Costs and dropped attempts.** A few more blocks at each start of a replaced device. Pinging the replacement cannot work: the link drops messages from its own member id.

**Second fix.** If both devices ran and the replacement stopped while the group was idle, nothing started the check. The old device now pings its own voter id through another voter, which
repeats the ping and passes the answer on. Nine unanswered pings start the check. That costs four small messages every 4 s while both devices run, and no event. Voters on 0.3.0 do not
relay, so the interval then doubles with each timeout. Test: `running_old_device_takes_over_when_its_replacement_stops_in_an_idle_group`. On real processes at 10% loss the old device voted after 10 s.
