# Bug 2412: a kitty within its limits admits no newcomer on the brief's radio

- **Found by** the tester of limits, a model, with real processes: 16 members with 128 open requests and 45 expenses each, at 150 payments/s.
- **Symptom.** The newcomer was still `joining` after 200 s. In one run three servers had sent it 3.2 MB for a snapshot of about 0.43 MB.
- **Cause.** A snapshot was one blob. Its symbols did not extend the attempt, the signed symbols of the next server did not add up with them, and the server moved to a
  newer checkpoint once the journal had grown. After 512 KiB the requester also had only spare airtime.
- **Fix.** A snapshot above 128 KiB is sent as [a base and a delta](../large-snapshots.md), and the limit on urgent service grows with it.
- **Tests.** `large_snapshot.rs` in `huddle-catchup`. The tester's script passed after 41 s, in one run on an overloaded machine.
- **Cost.** Six bytes per request. A large snapshot takes two more round trips, and its checkpoint is requested only after the base.
