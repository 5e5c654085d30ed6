# Bug 118: a member that was away never learned of the dissolution

- **Found by** the membership, history, stalls and wallet testers, all models.
- **Symptom.** Back in range, a member stayed `voting` without its last payment. A customer's refund never reached its ticket, also
  when the till had died and only other staff held it.
- **Cause.** Only voters' gossip told an idle node that it was behind, and there is none in a closed group or without the till.
- **Fix.** [Beacons](../../docs/protocol/recovery.md#beacons). One makes its receiver wait for a block, which is the existing trigger
  of a sync.
- **Options not built.** A customer that polls would send for every stall that it has ever visited, all over the site. Unsolicited
  beacons from every closed group would grow with each shared ride. So only a stall's staff send unasked, and other nodes answer.
  A beacon that starts one sync could have it ended by another node that is just as stale.
- **Failed attempt.** As an ordinary message to the neighbors, a beacon on unicast reached only voters once there were over eight
  customers, and 11 of 13 missed the closing. `one_of_many_customers_learns_of_the_closing_over_unicast` shows that.
- **Cost.** A closed stall's staff send one small frame about every 6 s. Two idle customers that meet still tell each other nothing.
- **Tests.** `members_that_were_out_of_range_learn_of_the_dissolution_and_the_group_falls_silent`,
  `silent_customer_learns_that_the_stall_has_closed` and `follower_fetches_missed_entries_from_other_staff_once_the_till_is_gone`.
- **Wallet.** `updates.test.js` has a customer that is away during a refund, and one that is away at the closing.
