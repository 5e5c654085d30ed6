# Bug 875: staff stayed behind an idle till that had restarted

- **Found by** the device simulation, in 2 of 24,000 seeds, both on unicast.
- **Cause.** The till ordered entries out of range, certified them and restarted. Its summaries then named events that it no longer served to pulls, and
  nothing made the follower sync. It showed an old log as current until the next entry.
- **Fix.** A member other than a customer waits for a block, and so probes, while the only voter's summary names an event that it lacks.
- **Test.** `follower_fetches_missed_entries_from_an_idle_till_that_has_restarted`, which timed out before.
- **Wrong guess.** That the follower sent beacons which a voter answers only on broadcast. It hears the till's summaries, so it sends none.
