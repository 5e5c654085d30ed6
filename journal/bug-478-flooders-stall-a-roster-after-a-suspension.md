# Bug 478: flooders stall a roster after an honest voter's suspension

**Found by** `a_third_of_the_voters_cannot_stop_the_group_by_a_flood_of_messages`, on seed 3. **The stall is still open.**

**Cause.** Nearly all voters reported one honest voter as silent, about 1.2 s before the flood began. The same seed suspends a voter without any
flooder. That left 13 flooders among 39 voters, which exceeds the fault bound. The quorum is 27, the 26 honest voters do not cite flooders,
and so the suspended voter's `Resume` is never ordered.

**No regression was measured.** Seeds 1 to 9 all converge at `cdc6b28`, with a p99 of 14 to 52 s. Now the other eight do, with 11 to 41 s. Seed 3 already differs during
formation, and only it exceeds the bound.

**The test** assumed a full roster at the start of the flood. If a seed suspends a voter even without flooders, it now sets `min_voters` to 40.
Seeds 1 to 6 converge with that setting. The test also fails if the flood itself makes the roster exceed the bound. Its seeds, load and limits are unchanged.

**Failed attempt.** One voter appeared to cite a long uncited chain of a flooder, which all others then pulled from it. A limit on such citations left
seed 3 stalled, and five other seeds unchanged.

**Expected to fail:** `a_suspended_voter_returns_while_a_third_of_the_roster_floods`.
