# Catch-up

## Problem

A member back from 15 minutes at peak must reach the group's prefix in 3 s and 64 kB. Gossip leaves about 37 kB/s, of which
loss and frame overhead leave 27 kB/s. A fresh checkpoint starts about 1 s after the request, so 22 kB of data put the floor
near 2 s.

## Steps

All figures are from `huddle-bench sim` with 80 members at 150 transfers/s, one run each unless stated. Other parts changed
between runs, so only the rows marked A/B isolate one change.

| Change | Before | After |
| --- | --- | --- |
| First version, 3 returners | | 2.6 s and 69 kB at the median |
| DEFLATE with the client's keys and deposits as the dictionary | State of 29.6 kB | 17.4 kB |
| Offer signatures 200 ms after the quorum | 53 of 79 signatures did not satisfy the old roster, and a second fetch cost 0.8 s | One fetch |
| Give the decoder the overheard events at or below the frontier (A/B, 5 returners) | 23 buffered events verified; median 4.9 s, maximum 9.3 s | 365 to 622 verified; 2.2 s and 2.9 s |
| Gossip yields at once to a burst of messages, and members that are far behind send no challenges (24 returners at once) | None caught up in 13 s | Median 3.9 s, maximum 6.9 s, on two seeds |
| Gossip yields at once to urgent blobs too (A/B, 10 returners 6 s apart, two seeds) | Medians 2.6 and 3.2 s, 49 and 51 kB; maxima 4.4 and 9.3 s | 2.4 and 2.5 s, 44 and 42 kB; 4.7 and 6.0 s |

## Failures and wrong guesses

- **Asking everyone after a timeout.** Under congestion each timeout drew 80 offers, which starved the servers and caused more
  timeouts: up to 345 offers per second. Offers now have a group-wide limit, and a first timeout only changes the source.
- **Gossip repairs 100 events cheaply.** A checkpoint counted as fresh with 96 events missing. Clients with 70 to 100 gaps made
  no progress for 2 s and fetched a second checkpoint, and in `absence.toml` the group then collapsed. The bound is now 16.
- **The latest checkpoint suits any newcomer.** If it ends the epoch before the pinned one, the newcomer cannot verify it, and
  fetched it forever. Requests now name the trusted epoch.
- **New servers in each epoch.** They did not offer the signatures of a checkpoint in transfer, which cost 2 s. Members that had
  just returned served at 5% of the channel while 35% was idle; the cause in their estimate was not found.
- **Three responders sending short answers inline.** With 24 returners, messages took 30 to 42% of the airtime.
- **Restarting the chain query with each checkpoint.** When only former voters held the chain, the search never reached them.

## Not built

- A third of the trusted roster plus one would suffice for safety and skip more epochs. The full quorum keeps a margin.
- Fetching own records before the checkpoint is verified would overlap one round trip.
