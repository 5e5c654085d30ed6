# Bug 491: voters that only a customer connects ordered slowly

- **Found by** a developer, a model.
- **Symptom.** One of three voters heard only a customer. The first transfer of the idle group took 13 to 36 s, the second up to 53 s, and later ones up to 13 s
  (8 runs on real processes). In the lossless engine harness the first takes 11 s.
- **Cause.** A non-voter repeated events only for a voter that had reported no path to their creator. A voter reports that only after seconds of activity, and an idle one never.
  Until then each event crossed by a probe with backoff, and an idle customer waits 10 s per block before it probes.
- **Fix.** A non-voter that hears a quorum, and overhears a voter's probe after four round trips without an event, repeats the unordered events and for 3 s all new ones (`gossip/bridging.rs`).
  It applies to up to nine voters, and not on a busy channel.
- **Failed attempt.** Having it probe once it hears a voter's probe cut 11 s to about 2.5 s in lossless engine runs. On real processes with loss, 2 of 5 runs
  still exceeded 20 s, against 3 of 5, and the p99 of a partitioned stall rose by up to 4 s, so that change was dropped.
- **Tests.** `voters_connected_only_by_a_customer_order_a_transfer_within_five_seconds` passes without its mark, and `idle_voters_behind_a_customer_order_a_transfer_within_seconds` is new.
- **Cost.** A stall with twelve such customers and a partition uses 15.5% of the channel instead of 14.1%. Without a fault, its latency and airtime are unchanged on 24 seeds.
- **Limit.** With 20% loss such a transfer still takes 5 s, and up to 16 s. It was not repeated on real processes.

| Two of four voters behind a customer, 20% loss, 120 simulated transfers | Median | Slowest | Other effects |
| --- | --- | --- | --- |
| Before | 13.5 s | 46 s | |
| After four round trips | 4.7 to 5.1 s | 11 s | |
| Also answers to pulls that name another server | 4.7 to 5.0 s | 14 s | |
| After two round trips | 4.1 s | 9.5 s | Stalls whose voters hear each other repeated events too. The worst p99 of 16 busy ones was 2.9 s instead of 2.2. |
| Four round trips to start, two to continue, and not on a busy channel. Kept. | 5.2 s | 16 s | None measured |
