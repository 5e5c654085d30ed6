# Bug 434: on unicast, departed customers delayed the end of a partition

- **Found by** the clients tester, a model.
- **Symptom.** After 200 customers had come and gone, two voters had no quorum for over 100 s after contact returned.
- **Cause.** One random dormant address was probed per second.
- **Fix.** The 4 most recently used dormant addresses are also probed in turn. The node tells the transport while
  ordering is stalled, and it then probes every dormant address and broadcasts every 8 s, with a backoff to 64 s.
- **Test.** `departed_peers_do_not_delay_probes_of_the_last_lost_link` and
  `stalled_group_probes_every_dormant_address_with_a_bounded_backoff`.
- **Cost.** One more probe per second and group. With 512 dormant addresses a stall adds 64 probes/s, and 8 after nine
  minutes.
- **Rejected.** Recency alone fails if customers leave after the voter was lost. A backoff per address alone makes a
  long partition heal slowly.
