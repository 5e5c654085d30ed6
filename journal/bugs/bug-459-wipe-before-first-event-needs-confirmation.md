# A wipe before a voter's first event needed a confirmation

Found by the core tester, a model. A second member joined and the group stayed idle. Both lost power, and the newcomer lost its store but kept its state directory.
The founder then showed `device_unconfirmed`, although no member had changed devices. The second fix of bug 103 introduced this.

**Cause.** The counter recorded a voter id only with an own event. Without one, the lost voter's `Resume` was that of a new device.

**Fix.** A device that has signed no event records the id that it owns, and its log head, with its next commit. It counts as known only for exactly that id, and only
if it has not vouched. An unconfirmed or rolled-back store records nothing, and neither does one whose roster is not proven yet.

**Tests.** `restarted_voter_vouches_unasked_for_a_wipe_on_a_device_that_has_signed_no_event` fails without the fix.
`counter_without_an_event_does_not_let_the_old_device_vouch_for_a_later_voter_id` checks the restriction to one id.
On real processes the founder asked in three of three runs before the fix, and the group recovered by itself in six of six after it.

**Cost.** One more write of the counter per join. The open case of bug 103 in which two members both return to unretired old devices now includes a wiped device
that owned the roster's id without an event. It holds the same bytes as in this bug.
