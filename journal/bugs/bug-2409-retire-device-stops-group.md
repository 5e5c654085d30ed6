# Bug 2409: `retire-device` succeeded although it stopped the group for good

- **Found by** the core tester, a model, on real processes. Several members retired before any of them had moved.
- **Cause.** The command checked nothing, and a retired store counts as lost.
- **Fix.** The device has a marker ordered, and counts as lost each voter that signs no event since or whose marker precedes its own (`membership/roll_call.rs`). If a quorum or
  a renewal cannot replace those and itself, it fails with `voters_unavailable` after 5 s.
- **Rejected.** A barrier alone passes with one of four voters retired, and two lost stores of four stop the group. A notice from the retired device is lost in a partition.
- **Test.** `retirement_is_refused_if_the_group_would_not_recover`, which failed before the fix.
- **Cost.** One ordering, and a refusal while too many voters are merely away. The member can then wait, or move without retiring.
