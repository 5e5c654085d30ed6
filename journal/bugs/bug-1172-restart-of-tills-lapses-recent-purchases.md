# Bug 1172: after tills restart, purchases lapse before their timeout

- **Found by** `purchases_lapse_while_the_quorum_is_away_and_later_ones_apply`, when other changes redrew its seeded run. The test passes again since the fix of bug 1160, whose clock that gained an outage would explain the symptom. The other seeds were not run again.
- **Symptom.** Two of four tills are without power for 90 s. On their return about 30 purchases of full customers should lapse, those older than the timeout.
  On some seeds about 80 do, nearly all of the outage. Nothing is charged, and later purchases apply.
- **Frequency.** Of seeds 1 to 8, release 0.5.0 has it on seed 8, and `843d2123` on seeds 3, 5 and 8. Neither has it after a disconnection. Eight seeds cannot exclude a higher rate.
- **Cause.** Not traced. Start with the clock reading by which a customer signs a deadline while no block is ordered.
