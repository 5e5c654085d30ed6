# A replaced device vouched in a renewal

Found by the ordering tester, a model. A member moved, paid, and went back to the first device. The other member restored a backup from before the move, and their renewal reversed the payment.

**Cause.** A counter vouches only for its own device, so the first device counted as intact.

**Fix.** The counter holds the head of the log at the device's last event, and a voter refuses a renewal whose log lacks it. `huddle retire-device` makes the old device give up its ids, which covers a restored member on a new device.

Without that step no automatic fix exists. The two devices then hold the same bytes as when the first was only switched off and the second member moved, and that case must recover.

**Test.** `restored_member_refuses_a_renewal_with_an_old_device_that_lacks_what_its_counter_holds`, and the two tests after it. The last compares those bytes.

**Costs and dropped attempts.** The group stops with `too_few_intact_voters`. Comparing lengths alone would refuse valid renewals, because a lost store may have decided entries beyond the cut. Asking the user before any restarted voter vouches would end automatic recovery after a power loss.

**Second fix.** The operator tester, a model, noted that equal bytes rule out only an automatic decision. A lost voter's `Resume` now says, in two bytes of its salt, whether its counter or
its retired store shows that it has voted, and has vouched for nobody since. If one cannot say so, a voter that has restarted or slept shows `device_unconfirmed`, and signs after
`huddle confirm-device` or after another intact voter. No message changed.

**Tests.** `unretired_device_does_not_vouch_for_a_member_that_restores_on_a_new_device` and the tests after it, and
`old_devices_that_wait_for_a_confirmation_sign_no_other_cut_after_a_renewal` in the check of the negotiation. On real processes 0.3.0 reversed the payment, and this build waits.

**Cost.** After a move without `retire-device`, a small group whose other voters have all restarted or slept needs one command. Restarts, wipes and restores on the same device stay automatic.

**Still open.**

- An old device that keeps running out of range counts as the latest: `device_that_ran_out_of_range_while_its_replacement_ran_does_not_vouch` is expected to fail. It sees exactly what
  it would in a plain move, so a fix would make every such move wait for a user.
- A voter that stopped before another voter cited its first event under an id signs unasked. The first version asked there too, and an interrupted join or renewal then no longer
  recovered by itself, as the tests of bugs 104 and 411 require. Expected failure: `newcomer_that_stopped_before_its_first_event_does_not_vouch_after_its_replacement_ran`.
- Two members who have both moved, and both return to their old devices, renew unasked: `old_devices_of_two_members_that_have_both_moved_do_not_renew`. The first version asked unless the
  counter held exactly the roster's id, and passed that test. But one member's return to an old device after the other's restart has the same bytes, and the reproduction of bug 104
  then stopped at the notice in three of three runs.
- A voter that has already signed a cut repeats its signatures after a restart. With three voters that each switch devices during two renewals, the random check completed both cuts:
  `cut_that_an_old_device_signed_earlier_does_not_complete_after_another_renewal`. Asking again would not close it, since the signatures have left the device. That was not built.

**Backups of 0.1.0 that a whole quorum restores** still approve each other, and reverse what followed them. They are the bytes of an ordinary upgrade, so only a user can tell.
An attempt counted an approval as that of an intact voter only once its own store was confirmed. It worked, also on four real processes. But every group of 0.1.0 then waited
until `n - q + 1` voters had run `huddle confirm-upgrade`, and the reproduction of bug 105 requires an ordinary upgrade to continue by itself. So it was undone, and this case stays a
stated limit. `version_2_backups_of_a_whole_quorum_do_not_approve_each_other` is expected to fail.
