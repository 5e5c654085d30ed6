# Bug 461: a customer on 0.3.0 is charged and gets no result

**Found by** the operator tester, a model. It was in no release.

**How it showed.** After one price code was paid at an upgraded till, a customer on 0.3.0 paid and stayed pending. A stall with two of four voters on 0.3.0 stopped, and showed no missing voter.

**Cause.** That of [bug 122](bug-122-mixed-wire-versions.md). The fixes of 210 and 406 added variants to events. They counted as additive because old logs replay unchanged, but an old node cannot decode them.

**Fix.** The wire version is 5, so the two releases do not hear each other. Its two bits hold 0, the last unused value. The next version takes that of 0.1.0.

**Test.** `datagrams_of_earlier_releases_and_of_this_build_are_not_interchangeable`. `frames_from_before_a_pause_are_skipped` now fills its foreign frames with 0xff instead of 0.

**Cost.** All devices of a group must be upgraded together.
