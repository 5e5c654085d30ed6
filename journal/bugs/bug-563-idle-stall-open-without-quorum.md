# Bug 563: an idle stall without a quorum was reported as open

- **Found by** the core tester, a model.
- **Symptom.** With two of four staff devices off before the first sale, `stall open` printed "is open" throughout 240 s. After a sale it did so for 30 to 40 s.
- **Cause.** The check of bug 553 relied on `needed_voter_count`, an estimate that counts an unbound voter as present while any frame is audible.
- **Fix.** The barrier of [bug 562](bug-562-working-stall-refused-after-pause.md) passes only if a quorum orders a new event. The estimate is unchanged.
- **Cost.** With several voters, a repeated `stall open` or `stall reopen` wakes the idle group. It fails after 3 s if the quorum is absent or slower than that.
- **Test.** `idle_stall_is_not_reported_as_open_immediately_after_losing_its_quorum`.
