# Bug 2229: a replayed hello hid stalls from the collector

- **Found by** the tester of guards, a model, on real processes.
- **Symptom.** At 100 replays per second, 11 of 18 runs saw no stall.
- **Cause.** All hellos shared one limit on offers.
- **Fix.** The limit applies to each source, for at most eight. A limit per session would not do, because the nonce of a hello is not signed.
- **Limit.** A station that forges eight source addresses can still use up the offers.
- **Test.** `replayed_hello_does_not_use_up_a_collectors_offers`.
