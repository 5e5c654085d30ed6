# Bug 1750: the stream stopped for 3 s when many voters returned

- **Found by** a trace of `failure_at_peak`.
- **Symptom.** Twenty voters restart together. Their server sends one symbol, and the next 3 s later.
- **Cause.** Their messages count as a surge, so every node limits itself to its fair share of a full channel. That was near zero, and one datagram at that rate takes seconds.
- **Fix.** Without a flooder, the limit spares the `Sync` class.
- **Test.** `own_limit_delays_sync_only_during_a_flood`, until [an estimate of the transport's queue](../transport-queue.md) replaced that limit. Since then, `surge_of_messages_does_not_stop_the_stream_without_a_flooder`.
