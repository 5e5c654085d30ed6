# Bug 1302: a catch-up took up to a minute while many groups were busy

- **Found by** a trace of `camp`.
- **Symptom.** Members of several groups on one channel wake together. Their catch-ups take 15 to 50 s, and voters that have just resumed are suspended again.
- **Cause.** The stream had a sixteenth of its group's share, which was about one symbol per second. The journal grew faster.
- **Fix.** Turns leave it up to three quarters of a share that other groups have made small. See [the measurements](../crowded-catch-up.md).
- **Test.** `members_of_ten_groups_that_wake_together_on_one_channel_catch_up`.
