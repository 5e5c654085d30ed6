# Bug 961: on a mesh, a server awaited one checkpoint after another

- **Found by** `the_founder_s_long_events_do_not_delay_the_formation_of_a_mesh`, which formed in 35 s against 30 s once version 5 drew its run again.
- **Cause.** One joiner stayed at height 21 for 19 s. Its server offered data throughout, but sent almost none, because it judged a new checkpoint to be cheaper.
  That price omitted the unordered events, which follow any checkpoint. [Bug 427](bug-427-groups-do-not-form.md) had corrected it only for broadcast hops.
- **Fix.** A server with at most 12 direct links, to fewer than half of the voters, uses the corrected price too, and keeps a pending or half received checkpoint.

| Build | Seeds | Formation of 48 members, simulated | Over 30 s |
| --- | --- | --- | --- |
| 0.4.1 | 0 to 5 | 20 to 45 s | Seed 4 |
| Before the fix | 0 to 11 | 20 to 39 s | Seeds 1 (35 s) and 11 (39 s) |
| With the fix | 0 to 11 | 20 to 30.5 s | Seed 11 (30.5 s) |

**What remains.** A straggler costs a roster change of its own, which takes 3 to 8 s, so some seeds still exceed 30 s.
