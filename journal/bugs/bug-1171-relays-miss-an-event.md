# Bug 1171: relays miss an event while hop counts change

- **Found by** `relays_alone_carry_events_along_a_lossless_line`, when other changes redrew its seeded run. **Still open**, and that test is expected to fail.
- **Symptom.** On a lossless line of 24 voters over four hops, some members never get an event from a relay. The test removes coded repair and pulls, so they stop ordering.
  In the product those replace the event like any lost one.
- **Frequency.** The test's network fails on 3 of seeds 1 to 16 with release 0.5.0, and on 6 at `5d40f260`. That is too few runs to show a regression or to exclude one.
- **Probable cause.** A member with a backlog reports each distance above 1 as one hop more, and its neighbors derive their own distances from that report.
  Backlogs come and go, so the reports change in most turns. On seed 1, members 2 to 7 all verified voter 20's event 47, and members 0 and 1 never did.
  Member 0 had last reported 4 hops to that voter, and members 2 to 7 alternated between 3 and 4 or between 4 and 5. A member relays only for a neighbor that
  is farther than itself, and not if another that reported being as near has precedence. The individual decisions were not traced.
- **Next.** Report the backlog as a flag beside the true distances. That changes the wire format, and was not tried.
