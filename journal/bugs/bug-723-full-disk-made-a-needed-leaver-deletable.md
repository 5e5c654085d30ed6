# Bug 723: on a full disk, `delete` removed a leaver that the quorum needed

- **Found by** the core tester, a model.
- **Symptom.** With one of four voters absent, a retained leaver's disk filled, and its user deleted the group. The other two could not pay.
- **Cause.** The check of bug 444 required the phase `leaving`, which a storage fault hides.
- **Fix.** The check also applies during a storage fault. Two of the tester's leads were real too. It now refuses a leaver that only a
  pending checkpoint adds. And a leaver that has seen a block since its request waits 24 hours from that request by its own clock, so a
  clock that is ahead of the group's does not shorten the wait.
- **Cost.** A halted leaver hears no quorum, so it counts as needed for 24 hours after the last block, or until the fault ends.
- **Limit.** A clock that is set forward by 24 hours after the request still ends the wait.
- **Tests.** `retained_leaver_is_needed_on_a_full_disk_until_the_group_is_abandoned`, `leaver_is_needed_while_a_pending_checkpoint_adds_it`
  and `retained_leaver_is_needed_although_its_clock_is_ahead`.
