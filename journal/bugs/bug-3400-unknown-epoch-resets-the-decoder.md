# Bug 3400: a decoded event of an unknown epoch counted as wrong repair data

- **Found by** a model, in a trace of [bug 3240](bug-3240-stream-starves-on-a-fast-channel.md).
- **Symptom.** A member installed a checkpoint, was level for a moment, and fell behind again. Twelve returners rebuilt their decoders 274 times in one run, and installed 25 checkpoints.
- **Cause.** A voter that lags still takes turns, and its events name its old epoch. Anchors held only one earlier roster, so a restored member could not parse those events. When its
  decoder solved one, it took the parse error for wrong data. It dropped every decoded event, set the symbols aside, and kept pulled events out of the decoder for 10 s. The next symbol solved the same event again.
- **Fix.** Such a solution stays in the decoder's window if its sequence bits match, and the event is pulled in explicit form. If other bytes verify later, the audit starts then. Anchors hold three
  earlier rosters. Release 0.5.0 ignores the older two.
- **Tests.** `decoded_event_of_an_unknown_epoch_does_not_reset_the_decoder`, `anchors_make_the_turns_of_a_voter_three_epochs_behind_readable`.
- **Cost.** Up to two more lists of voter ids in the anchors. [The gain](../returns-on-a-fast-channel.md#each-change) is about 2 s off the slowest arrival for each of the two changes.

**Open: the fix above is not in the code.** It is part of `5c05f4ee`, which [was undone](../returns-on-a-fast-channel.md#why-it-was-undone). Both tests are expected to fail.
