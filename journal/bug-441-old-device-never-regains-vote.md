# An old device did not get its vote back in an idle group

Found by the tester of the recovery fixes, a model. One of four voters returned to its old device, which stayed `following`. One more absence then stopped the group.

**Cause.** Since the fix of bug 409, a replaced device waits until the ledger calls its replacement silent. Silence is measured in blocks, and an idle roster of `min_voters` orders none.

**Fix.** A replaced device has a `Barrier` ordered every 400 ms until the order shows its replacement to be live or silent. It does so once it is current, and whenever the replacement has missed three blocks.

**Test.** `old_device_takes_over_in_an_idle_group_when_it_starts_after_its_replacement_stopped`.

**Costs and dropped attempts.** A few more blocks at each start of a replaced device. Pinging the replacement cannot work: the link drops messages from its own member id.

**Open.** If both devices run and the replacement stops while the group is idle, nothing starts the check: `running_old_device_takes_over_when_its_replacement_stops_in_an_idle_group`.
