# Bug 1171: relays missed events on a lossless line

- **Found by** `relays_alone_carry_events_along_a_lossless_line`, when other changes redrew its seeded run.
- **Symptom.** On a lossless line of 24 voters over four hops, some members never got an event from a relay. The test removes coded repair and pulls, so they stopped ordering.
  In the product those replaced the event like any lost one.
- **First cause.** A member with a backlog reports each distance above 1 as one hop more, and its neighbors derived their own distances from that report.
  Backlogs come and go, so the distances behind such a member changed in most turns, and two relays could each leave an event to the other. That step is inferred from the gain of its fix.
- **Second cause.** A relay kept one event per voter for its next turn, and dropped the oldest. One late parent releases several periods' events at once, so each
  of the three runs that still failed dropped over 1,200 events.
- **Fix.** A receiver subtracts that hop before it derives its own distance. The header of the frame already has a flag for the backlog, so no format changes. The queue holds four events per voter.
- **Test.** That test passes on its 16 seeds, without its mark.
- **Cost.** None measured. `multi_hop` has a p99 of at most 2.7 s on three seeds, against 2.8 s.
- **Wrong guess.** That the first fix needed a new wire format.

| Build | Failures on seeds 1 to 48 |
| --- | --- |
| Before | 7 |
| True distances | 3 |
| Also two events per voter | 1 |
| Also four events per voter. Kept. | 0 |
