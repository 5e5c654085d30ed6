# Bug 3260: a sole till on 0.5.0 keeps newcomers from a large snapshot

- **Found by** the core tester, a model, on real processes.
- **Symptom.** The snapshot exceeds 1 MiB, the sole till runs 0.5.0, and a standby is upgraded. Four of four upgraded newcomers stayed in `joining` for up to 150 s, with no error.
  With the till upgraded a join takes 6 s, and with three old voters of four, 9 to 20 s.
- **Cause.** The till has rank 0 under every seed, and cannot send such a snapshot (bug 2413). Its offers silence the standby in `handle_overheard_offer`.
  `draw_responders` names only neighbors that the newcomer has heard, so all 18 named requests went to the till.
- **Status.** Open, with no attempt. Upgrading the till ends it.
- **Expected to fail:** `follower_serves_a_large_snapshot_that_the_only_voter_cannot_send`. Its channel loses no frame; with 20% loss the newcomer got the snapshot.
