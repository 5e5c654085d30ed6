# Bug 1751: frames from before an absence were read with a later roster

- **Found by** a trace of a member that paused for 8 s.
- **Symptom.** It installs a checkpoint, has over a hundred gaps, reads no repair data, and takes a second checkpoint after 2 s.
- **Cause.** A frame holds three bits of its epoch, and the buffer keeps the frames from before a pause or sleep. One that was eight epochs old put a voter 226 events ahead, so no list of covered events expanded. The aliasing is inferred from that lead and from the effect of the fix.
- **Fix.** A node that skips an epoch drops the frames before its last 2 s of silence.
- **Test.** None is directed. The scenario of `member_that_was_paused_during_a_commit_catches_up_at_once` took 3.1 s with seed 1 on one build, and 1.4 s with only this fix added.
