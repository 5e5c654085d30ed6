# Bug 302: the channel estimate stays low

**Found by** the proofs tester and the leads tester, both models.

**How it showed.** Twenty replayed frames, one forged report or 30 s of high latency took a till's estimate from 125 kB/s to about 1 kB/s, for
minutes or until a restart.

**Cause.** Every input of the estimate is unsigned, and none expired.

- Late reports made an idle group's throughput its capacity. That cleared the samples, so nothing replaced it.
- A report could claim 65 s per datagram, and the median outlived its senders.
- Trains were due by a count of turns, of which a throttled group takes few.
- Reading the code showed the same fault for a slowly replayed train, the delivery ratio, the draining flag, a bitrate that really fell
  for a while, and the feedback in a forged turn at a sole voter.

**Fix.** The estimate has a floor of 64 kbit/s. A slow model counts only while a neighbor that it came from is heard. A saturation needs real traffic,
is not reported to others, and fades from 4 s on. A slow channel is probed by time. A sole voter measures no turns but its own.

**Tests.** `huddle-link/tests/link/recovery.rs`, on 12 to 15 seeds each, and `forged_reports_have_a_bounded_effect_…`. Without the fix, the
estimate is 565 times too slow 20 s after high latency, and 13 times after a low bitrate. The sole voter's rule has no test of its own.

**Failed attempts.**

- Resetting the delivery ratio of an idle group made its next transfer at 50% loss too slow. Silent neighbors can now halve the ratio, and no more.
- Adding half of a delay to the base ended the draining too early at 150 kbit/s. That part now counts only against the next saturation.
- Two voters did not recover from a low bitrate in 20 s: the first fast train was dropped as compressed, and one voter could send all trains.

**Costs.** A busy group overloads a channel of under about 45 kbit/s. A station that keeps sending can hold a sole till at the floor. Twenty members over
three hops at 250 kbit/s formed in a median of 75 to 95 s instead of 63 s (8 to 10 seeds per build). The timed trains are not the cause. Presumably the
lasting underestimate had acted as congestion control there.
