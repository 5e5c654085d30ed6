# Bug 3403: a returner took one hop for several

- **Found by** a model, in a trace of the slowest seed of `mass_return`.
- **Symptom.** Returners reported that they heard 43 to 62% of the voters. The group switched to relays, halved the turns' share for over 15 s, and had a period of 1.7 s. The backlog took 31 s, against 20 to 22 s on the other seeds.
- **Cause.** A voter counted as out of range once eight of its events had verified without one heard directly. That included the events of the member's own absence, which came from a journal.
- **Fix.** Events from a journal do not count.
- **Test.** `voters_stay_audible_after_a_sync_of_their_events`. In the next trace of that seed no member reported under 75%.
- **Cost.** A member that has moved out of a voter's range notices that only after eight further events of gossip.

**Open: the fix above is not in the code.** It is part of `5c05f4ee`, which [was undone](../returns-on-a-fast-channel.md#why-it-was-undone). The test is expected to fail.
