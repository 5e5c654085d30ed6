# Bug 3041: no server hears a returning member's requests

- **Found by** a model, in traces of [bug 1620](bug-1620-one-flooder-starves-strict-syncs.md) and of `dishonest_recovery`.
- **Symptom.** For 20 and 30 s no server logged any of a member's requests to sync, although some selected every rank. In the first case its queries were answered meanwhile.
- **Cause (inferred; the drops were not traced).** A request without a server was an ordinary message. It shared a queue of eight with the member's carry requests, and expired after 3 s.
  The second member was a voter that was behind. Its turns were never acknowledged, so its link assumed a full transport and granted nothing else.
- **Fix.** From the fourth unanswered request on, a request belongs to the `Sync` class. Such messages have their own queue, and one per 2 s needs no grant.
- **Test.** None of its own. [The scenarios' results](../cheats-and-catch-up.md) include it.
- **Cost.** Up to 0.3% of the channel per member that syncs on a full channel, by calculation.
