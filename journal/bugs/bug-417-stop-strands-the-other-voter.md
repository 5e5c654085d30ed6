# Bug 417: a restart during a leave, or an exit after a dissolution, stranded the other voter

- **Found by** the membership tester, a model.
- **Symptom.** The other of two voters stayed in the old epoch, or stayed `voting` in a dissolved group that it could not delete.
- **Cause.** A restarted node presumed that it had handed over. Sleep did not wait for the service after a dissolution. Only the
  closing certificate, which needs both voters, ended the group.
- **Fix.** A row marks the handover as pending from the request to leave until its end. Sleep waits 5 s after the group closes. A
  node whose ordering stalls after the dissolution shows `dissolved`, which covers a killed peer too.
- **Cost.** Stopping a voter right after a dissolution takes up to 5 s longer.
- **Tests.** `leaver_continues_its_handover_after_a_restart_and_only_until_it_is_finished`,
  `group_ends_for_a_voter_whose_peer_vanishes_before_the_closing_certificate` and
  `host_that_stops_right_after_a_dissolution_still_closes_the_group`.
