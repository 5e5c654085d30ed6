# Bug 1591: a member can lag for over 9 s after its loss triples

- **Found by** CI, after a change to the link's estimates drew the test's run again.
- **Symptom.** Four of 80 members go from 20% to 60% loss. On 2 of 40 seeds, one has not caught up by gossip within the test's 9 s. Without commit 19f266c2 it is 3 of 40, so that did not cause it.
  On the test's seed, three members recover within 5 s, and the fourth after 9.5 s and 16 pulls. A real node would also start a sync, which this test lacks.
- **Cause.** The repair rate needs 2 s to follow the loss, which leaves tens of events to pulls. At 60% loss only 16% of the pulls are answered, and a member sent one per round trip.
- **Failed attempt.** With [blocking pulls](../transport-queue.md) the test's seed passes, but it does without them too, and 4 of seeds 1 to 40 still fail.
- **Partial fix.** A member sends up to four blocking pulls per round trip, by its loss. Seeds 24, 25, 26 and 33 took 4.5, 10, 6 and 8.75 s after the fifth second, and now take 2.5, 6.5, 2.5 and 2 s. The limit is 4 s.
- **Status.** Open. `members_of_a_full_group_keep_up_when_their_loss_triples` runs seeds 1 to 40 at that limit, and is expected to fail. `members_whose_loss_triples_recover_without_a_sync` runs the
  same seeds at that limit. Four miss it, by up to 6.25 s; it allows eight other than seed 1, and 15 s more.

**The changes of `5c05f4ee` are not in the code,** nor are their tests. That commit [was undone](../returns-on-a-fast-channel.md#why-it-was-undone).
