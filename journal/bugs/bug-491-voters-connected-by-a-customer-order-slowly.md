# Bug 491: voters that only a customer connects order slowly (open)

- **Found by** a developer, a model.
- **Symptom.** One of three voters heard only a customer. The first transfer of the idle group took 13 to 36 s, the second up to 53 s, and later ones up to 13 s
  (8 runs on real processes). In the lossless engine harness the first takes 11 s.
- **Cause.** Only one is known: an idle customer waits 10 s per block before it probes.
- **Failed attempt.** Having it probe once it hears a voter's probe cut 11 s to about 2.5 s in lossless engine runs. On real processes with loss, 2 of 5 runs
  still exceeded 20 s, against 3 of 5, and the p99 of a partitioned stall rose by up to 4 s, so that change was dropped.
- **Test.** `voters_connected_only_by_a_customer_order_a_transfer_within_five_seconds` is expected to fail. Its control, with all voters in range, meets that limit.
