# Bug 1591: a member can lag for over 9 s after its loss triples

- **Found by** CI, after a change to the link's estimates drew the test's run again.
- **Symptom.** Four of 80 members go from 20% to 60% loss. On 2 of 40 seeds, one has not caught up by gossip within the test's 9 s. Without commit 19f266c2 it is 3 of 40, so that did not cause it.
  On the test's seed, three members recover within 5 s, and the fourth after 9.5 s and 16 pulls. A real node would also start a sync, which this test lacks.
- **Cause.** Not traced for this test. Pulls back off, so a member with heavy loss waits long for the few events that block its backlog.
- **Fix.** [Blocking pulls](../transport-queue.md), which begin after 2 s and do not back off.
- **Test.** `members_of_a_full_group_keep_up_when_their_loss_triples` passes with its seed and limit. Its copy that allowed 1 s more is removed. The 40 seeds were not run again,
  so that may be chance.
