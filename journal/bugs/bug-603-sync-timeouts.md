# Bug 603: sync timeouts were chosen to fit the tests' seeds

**Found by** the convergence tester, a model, in [the journal of catch-up](../catch-up.md).

**How it showed.** An attempt ended before an honest checkpoint could arrive, and the next one was strict and started again. Raising the timeout to 128 round trips had
cured that on the default radio, but not for a group with a small share of the channel.

**Cause.** The timeouts counted round trips and requests, which say nothing about size or rate.

**Fix.** On a broadcast medium, an attempt lasts at least as long as 64 kB take at the stream's guaranteed airtime, and a server is idle only after the time of eight symbols. The floor of 128 round trips
and the 12 for a stream that is probably forged remain, and are not derived.

**Test.** `attempt_outlasts_a_checkpoint_at_a_small_share_of_the_channel`, in which the checkpoint takes about 40 s. The longer deadline alone still failed its second seed, by the rule for idle servers. On unicast media the longer timeouts kept a joiner with a slow server, so they do not apply there.

**Cost.** A dishonest server can hold a member of such a group for that longer attempt.
