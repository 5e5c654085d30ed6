# Bug 3821: a leaver's stream never repeated a failed fetch

- **Found by** a tester of the fixes, a model. The first fix of bug 3646 caused it.
- **Symptom.** A leaver paid the plain code, and its stream's fetch ran out of range. Back in range, the stream never had the purchase.
- **Cause.** The subscription fetched once per purchase, whatever the result.
- **Fix.** It retries after 12 s, doubling up to 5 minutes, while a consumer waits and the device is in the foreground.
- **Cost.** An open stream at a stall that is gone keeps the radio on for 10 s in every 5 minutes.
  The delay after a return can equal the outage. On real processes it was 0.2 to 6.4 s in eight runs with outages of 20 to 40 s, over 40 s in a ninth, and 42 and 37 s after outages of 42 and 47 s.
- **Test.** `stream_of_a_leaver_repeats_a_failed_fetch_with_a_backoff` in `scenarios/streams.rs` of the device simulation.
