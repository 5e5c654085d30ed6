# Bug 1753: an idle till's summary acknowledged a lost request

- **Found by** a trace of `arena`.
- **Symptom.** A request that every till has missed is sent again after 1 to 2 s, and not after 250 ms.
- **Cause.** The customer took any datagram of a voter as a sign of ordering. An idle stall sends a summary each second.
- **Fix.** Only a datagram that is long enough to hold a request counts.
- **Test.** `idle_voters_summaries_do_not_acknowledge_a_lost_request`.
