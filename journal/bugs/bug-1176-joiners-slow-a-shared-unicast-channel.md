# Bug 1176: joiners overload a slow shared unicast channel

- **Found by** `joiners_do_not_collapse_a_slow_shared_channel`, which is expected to fail. **A regression since release 0.5.0, and still open in part.**
- **Symptom.** Four members join twelve under load on `shared_unicast` at 250 kbit/s. On some seeds they still do not vote at the end of the drain, and a joiner's payments can be pending then. No run had a violation.
- **First cause, fixed.** Members hear only the hub, and the period is 3 s. So an ordinary wait of 2 s passed for a missing quorum, and each summary of pending entries took a copy per neighbor.
  On this medium a stall must now last eight more periods. That fixed `a_renewal_of_many_voters_ends_within_its_stated_time`. After a real partition, pending entries are shared that much later.
- **Second cause, fixed, on every medium.** `watch_for_branches` inferred that a voter was removed if the roster was shorter than `next_voter_id`. Since the fix of bug 317, ids have random tags and are not consecutive,
  so groups that never lost a voter flooded a `Rosters` announcement at each checkpoint, and from each voter during a stall. The ledger's state now records the fact (`only_a_removal_sets_has_removed_voter`).
- **Open.** Four of 16 seeds still do not converge. The test now runs all 16.
- **Wrong guess.** Pings. Disabling `ping_distant_voters` on this medium changed no run.

| Build | Not converged, of seeds 1 to 16 | Median p50 | Median p50 without joiners, seeds 1 to 8 |
| --- | --- | --- | --- |
| Release 0.5.0 | 0 | 19 s | 6.7 s |
| `5d40f260` | 6 | 31 s | 11.2 s |
| With the first fix | 4 | 28 s | 8.7 s |
| Also without announcements up to epoch 1 | 3 | 19 s | 7.8 s |
| With both fixes | 4 | 21 s | |
