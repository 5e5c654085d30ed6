# A replaced device vouched in a renewal

**Fixed in format version 5**: see the last section.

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

**Third fix: a voter that had already signed.** Of three voters, Cy moves, and only Ann signs that cut. Ann moves too, Ben vouches for a second cut, and a payment becomes final.
Ann's old device then meets backups of Ben and Cy on new devices, which sign her cut and reverse the payment.

An intact store signs one cut. So two cuts complete only if a lost store signs one that counts its key as intact, and it learns such a cut only from a signer's agreement. A signer that
has restarted or paused now withholds the agreement until each other intact key of the cut has answered, and shows `device_unconfirmed` if one answers from a new device.
Signatures that have already left the device do not matter. No message changed.

- **Tests.** `old_device_does_not_complete_its_signed_cut_after_another_renewal`, the test after it, and `cut_that_an_old_device_signed_earlier_does_not_complete_after_another_renewal`.
  With 10,000 runs each of 3 and 5 voters, that check completed a cut in 7,421 and two in none. On real processes 0.4.0 reversed the payment in three of three runs, and this build in none.
- **Cost.** One command, if a signer restarts or pauses and a second voter moves during one renewal. The tester of this fix, a model, showed that a second voter's restore on its own
  device has that cost too (4 of 4 runs; 0.4.0 recovers unasked). The fix stays, because the old bug reversed payments.
- **Limit.** A signer of 0.4.0 still repeats its agreement. The fix is checked at random, and not proven: an answer can be outdated if its voter signs another cut and changes devices right after it.

**Fourth fix: the group went on confirming after a reversal.** A developer, a model, let a holder of the reversed payment meet the renewed group, in 96 simulated combinations of
group size, holder and log lengths. In 24 a payment still became final a minute later. Only the side that is behind syncs, and it halted without a word. Both renewals give the same
roster, so the search for branches found none either.

A node now sends its latest certificate, in an existing message, while it is halted for a conflict. With up to 9 voters it also does after a stall of 10 s, or with a fork proof against
its own key. The other side halts once it has verified a proof.

- **Test.** `group_halts_and_is_not_settled_once_it_meets_a_holder_of_a_reversed_payment`. None of the 96 confirms now. On real processes 0.4.0 confirmed, and this build halts, on the radio
  emulator and on unicast. Given a statement of each side, `settle` withheld the group in all 96, before and after the fix, and in 18 combinations with backups of 0.1.0.
- **Cost.** One message every 8 s, or every 2 s per voter if that is longer. A halted node sends it until the group is deleted.
- **Limits.** Both sides have signed under the same ids, so an honest member can be expelled before the halt (3 of 96). A holder halts alone if no certificate of its own contradicts the
  other side, as after one uncertified payment under backups of 0.1.0, or if that side no longer trusts its signers. A halted node discovers no new unicast peers. `settle` cannot see
  a reversal in the files of one side.

**Open after the fourth fix.** In each case two executions leave the same stores and counters on the devices that meet, and these hear only each other. So any rule decides both alike. The first needs
a renewal with no user (REC-7). In the second a renewal reverses a payment (P1).

| Case | First execution | Second execution adds | Test that compared the bytes |
| --- | --- | --- | --- |
| Out of range | Ann runs and hears nobody. Ben starts a backup on a new device. | Meanwhile a copy of Ann renews with Ben's first device and pays, and both are lost. | `running_device_and_a_backup_hold_the_same_bytes_whether_or_not_a_replacement_paid_out_of_range` |
| Before the first vote | Ben stops as he is admitted. Ann moves, and Ben starts. | While he is off, a copy of him renews with Ann's first device and is paid, and both are lost. | `stopped_newcomer_and_a_backup_hold_the_same_bytes_whether_or_not_its_replacement_was_paid` |
| Two old devices | Ann moves and returns to her old device. Ben restarts. | While he is off, a copy of him renews with Ann's new device and pays, and both are lost. | `two_old_devices_hold_the_same_bytes_whether_one_member_or_both_have_moved` |

Only asking the user could close them, and that stops the first execution too:

- Out of range, it is every plain move. Expected failure: `device_that_ran_out_of_range_while_its_replacement_ran_does_not_vouch`.
- Before the first vote, it is the reproduction of bug 411. The first version of the second fix asked there, and the tests of bugs 104 and 411 failed. Expected failure:
  `newcomer_that_stopped_before_its_first_event_does_not_vouch_after_its_replacement_ran`.
- With two old devices, it is the reproduction of bug 104. Asking unless the counter holds exactly the roster's id was tried twice, and each time that reproduction waited for a payment in
  three of three runs. Expected failure: `old_devices_of_two_members_that_have_both_moved_do_not_renew`.

**Backups of 0.1.0 that a whole quorum restores** still approve each other, and reverse what followed them. They are the bytes of an ordinary upgrade, so only a user can tell.
An attempt counted an approval as that of an intact voter only once its own store was confirmed. It worked, also on four real processes. But every group of 0.1.0 then waited
until `n - q + 1` voters had run `huddle confirm-upgrade`, and the reproduction of bug 105 requires an ordinary upgrade to continue by itself. So it was undone, and this case stays a
stated limit. `version_2_backups_of_a_whole_quorum_do_not_approve_each_other` is expected to fail. It starts the upgrade (STO-7) and the restore (P1) from the same files.

**Review.** A reviewer, a model, read the four arguments and their tests. Each holds against an automatic fix: the devices that meet have the same input in both executions. The tests
only illustrate that, since two of them compare disks that are switched off. None shows that no fix exists. Asking the user would close each case, given a correct answer, so all four
are open by a choice of automatic recovery over P1.

- **Out of range** is the strongest: a fix would ask at every move without `retire-device` that needs a renewal.
- **Before the first vote** and **two old devices** are weaker. A fix would ask only after an interrupted join or a return to an old device, and the second fix accepted such a cost.
  Their attempts failed on tests that require recovery with no user, not on safety.
- **Backups of 0.1.0** had a working fix, which was undone for its cost: `confirm-upgrade` on `n - q + 1` voters, once per group.

## Backups of 0.1.0, closed in 0.5.0

Their groups are [archives](../archives.md), and order nothing: `version_2_backups_of_a_whole_quorum_order_nothing`.

**Fifth fix: a threshold.** Each voter id vouches for one renewal, and a renewal without a majority of them needs `confirm-device` from every intact voter:
[the design](../renewal-threshold.md). It replaces the second and third fixes. Stores of 0.1.0 are archives and never vote, which closes that case.

- **Tests.** The three expected failures above pass, and `no_two_sets_of_devices_vouch_without_a_confirmation` states the invariant. The tests that compared bytes are deleted.
- **Cost.** One command after a move without `retire-device` in a group of two, also if the other phone has been running.
- **Limit.** A false confirmation, or a copy of the state directory, can still reverse payments.

## Verdict

**The fifth fix holds, except after interrupted retirements,** according to the design referee, a model, who read the signer, the negotiation and theorem 4.

- **Counterexample.** A retirement wrote its mark to the store before the counter gave up the id. After a crash between the two, a copy of the store had weight 1 and the device's latest backup had weight 2.
  With that on both devices of two voters, each old device renewed with the other's new one, unasked. On real processes, with the counter files written back in place of the crashes, two payments became final at one position.
  It needs two such crashes at any group size. The model check counted a retirement only once both writes had ended. The repair is to commit the counter first, and the mark in a second commit.
- **No other sequence was found** with moves, wipes, restores, old devices, two stores on one device, pending rosters or superseded cuts.
- **Dropping the tie-break is right.** With it, one truthful confirmation and one unasked renewal reverse a payment.
- A confirmation states that other members' former devices never run again, which its user cannot enforce. With three or more voters, an honest answer can still end in a reversal.

## Sixth fix: no confirmation that the old devices can outweigh

A confirmation now needs the weight `n + f`. Any other renewal then needs a confirmation too, which is false. So the user no longer vouches for other members' former devices.

- **Tests.** `no_user_is_asked_to_confirm_a_renewal_that_the_old_devices_could_contradict` failed before the fix. The random runs of the negotiation now allow no reversal beside an unconfirmed cut at any size.
- **Cost.** A group no longer recovers from 2 of 3, 3 of 6 or 4 of 9 voters that are all on new devices without `retire-device`. It shows `too_few_intact_voters`, which names the ways on:
  one former device, or `huddle continue`.
- **Limit.** A false confirmation, or a copied state directory, can still reverse payments.
