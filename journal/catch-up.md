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

## Accounting for a wake

`absence.toml` missed its limits, and `peak.toml` had stalls of 2.4 to 5.7 s. A trace of single wakes gave the items below. The
stalls were not roster changes: when the load stops, all sleepers return at once, their pending transfers are the only ones, and
the stall is the crowd's time to catch up.

| Item at 80 voters | Before | Change | After |
| --- | --- | --- | --- |
| Own records | 290 B each with Merkle proofs, at urgent priority; by arithmetic 17 kB for a median account after 120 s, 130 kB after 15 minutes | A hash chain per account, which adds 2.6 kB to each snapshot | About 15 B each |
| Anchors | 8.5 kB; 73 to 118 kB once an eighth of the voters were silent | List the parents of held events instead of a quantile's guess | 4.9 kB, 4.0 kB compressed |
| Signatures | 4.8 kB fetched | Read them from overheard frames; 4 of 6 lone returners needed no fetch | 0 or 4.7 kB |
| Surplus symbols | 2.5 standard deviations, about 5 symbols | 0.8 on a busy channel | About 2 |
| Requests and offers | A request and 3 offers each 0.4 s | Servers announce, and clients repeat after 1 s | |
| First payment | Submitted after the restore | Carried during the catch-up | Arrival p50 from 3.5 to 2.4 s |
| Debit signatures | 7.5 kB | None | The largest item left |

The test for these was 80 members with six lone pauses of 15 s and a crowd of seven, seed 1, one run per row. Each row adds to the
one above, and changes within a row were measured only together.

| Change | Catch-up p50, ms | p50, kB | Arrival p50, ms | Longest stall, ms |
| --- | --- | --- | --- | --- |
| Start | 2,663 | 53 | 3,651 | 2,794 |
| Virtual queue, exact anchors, smaller surplus, fewer requests | 2,553 | 43 | 3,533 | 2,324 |
| Overheard signatures, carrying during catch-up | 2,243 | 44 | 2,405 | 1,285 |
| History chain, anchors as their own blob, and the crowd changes below | 1,989 | 44 | 2,276 | 851 |

## Crowds

| Test | Cause | Change | Slowest catch-up |
| --- | --- | --- | --- |
| 15 of 80 paused for 6 s | Returners requested thousands of events before the first offer, and left the transfer its minimum of 5% | No requests until the verdict; a minimum of 14%; spread symbol requests | From 22.9 to 8.5 s |
| The same | An offer queued for 400 ms made a stale checkpoint look fresh, which left 140 gaps. Retired voters kept taking turns. | The sender's clock in offers; no turns after a pause | From 8.5 to 4.5 s |
| 24 of 80 killed | As in the first row | As in the first row | From 6.4 to 4.5 s |
| 11 return in `queue.toml` | Ten chains and two snapshots shared a fifth of the channel until the frame buffers expired. Most voters lacked the old epochs. | A group with a short period yields at once; queries go to the oldest voters | From 30 to 4.0 s, but the run's churn differed |
| 79 join at 250 kbit/s | 50 requests and 35 offers per second, mostly from stall checks timed for a roster of two | Timers scale with the rate; checks count non-voters; overheard requests count | Formation in 53 s, from 111 s |

## Backfill

No member of a stall ended with the whole log. Each transfer served one member, newcomers restarted from position 0 and took the
turns of members that lacked little, and a range that nobody held blocked the remainder of its gap. Pages now verify against a
recent checkpoint, so all members that lack one share its broadcast, and the member that lacks the least goes first.

## Further wrong guesses

- **The virtual queue would speed up a lone transfer.** It gained 0.1 s. The channel had only a fifth to spare, and bytes mattered.
- **Gossip need not yield to paced blobs.** That holds for one client. With a crowd, it turned `queue.toml` from 5 s into 26 to 35 s.
- **Fetching signatures only after the snapshot is free.** After a slow transfer the servers no longer offered them.
- **Counting non-voters in the stall check suits every medium.** On `shared_unicast` a joiner learns of its admission only from that
  check, and was suspended first.

## The tail of arrivals

A lone wake at 80 voters takes about 2.1 s: 0.9 s until the request is ordered and its checkpoint starts, 0.2 s while the signatures
take the idle airtime, and 1.0 s for 19 kB. Its 35 kB of airtime are 27 kB of symbols, 3 kB of surplus and 5 kB of messages.

The test for the tail was `peak.toml` for 120 s with `churn.hourly_ratio=2`, `asleep_ratio=0.06` and `sleep_mean_s=30`, which has
about three times the arrivals. Each row adds to the one above, and changes within a row were measured only together.

| Change | Slowest arrival on seeds 1, 3, 5, s | Latency p99, ms |
| --- | --- | --- |
| Start (`4a41e24`) | 5.1, 5.1, 16.8 | 1156, 1665, 2981 |
| The first six rows below | 4.3, 6.8, 10.9 | 1253, 1579, 2212 |
| The next four | 4.1, 4.7, 4.2 | 1148, 1229, 1507 |

| Cause found in a trace | Cost | Change |
| --- | --- | --- |
| Three servers' checkpoint requests were ordered in two blocks | A second checkpoint | Withdraw on overhearing one |
| A repeated symbol request crossed queued symbols | Up to 7 kB | Remaining counts and withdrawal |
| Answers rode in frames of an epoch that the restored member did not know | A second catch-up | Separate frames |
| A sleeper that gave notice submitted only after its restore | 0.9 s | Carrying, as after a pause |
| A few signatures too few were overheard | 7 kB and 0.4 s | `Query::Signatures`: 0.16 s |
| Three own records waited for another member's transfer | Up to 2.4 s | Short histories do not wait |
| Replay after a pause of 1.6 to 2.2 s | Arrivals of 2.6 to 11 s | A checkpoint: 2.2 to 3.3 s |
| A voter that had just fallen silent tripled the anchors | 8 kB | Its citable events are skipped |
| A joiner's state blob had 8 kB more, also for returners that shared it | About 0.4 s by arithmetic | `Query::Dictionary` |
| A timer that expired during a pause queued a request until the resume | One more checkpoint | Dropped at the restore |
| A member that was paused around a commit had no timer | 1.5 to 3.8 s | Detected from its last call |

A stall code that keeps the pin of the first roster was measured by changing the driver temporarily (`stall.toml`, seed 2). With
five staff, arrival p99 was 4.6 s. With three staff and no silent departures, it was 5.5 s over the first 1,500 s.

## A server's own events

Fair queueing serves a server's symbol last, and its next event waits behind it. Figures are from `peak.toml`, seed 201, with
`group.poll_interval_ms=17` and `group.sync_ms=2`. Other changes landed between the rows.

| Variant | Latency p99, ms | Slowest arrival | Kept |
| --- | --- | --- | --- |
| Start | 1022 | | |
| No symbol in the sixth of a period before the own turn; gossip yields from 15% instead of 9% | 972 | 4.6 s | Yes |
| And the guaranteed rate only beyond 200 ms of backlog | Not finished | 12.8 s in `queue.toml` | No |
| The same with the condition inverted by mistake (`8eb9f9c`) | 1204 | 5.4 s; up to 46 s under a flood | No |
| That, and a second sender waits up to 1.2 s for the first | 1003 | 10.2 s | No |

The later yield has a cost. At `eaeed1e`, seed 5 of the test above had an arrival of 23 s in its first minute, and 8.3 s with 9%.

## The capacity of backfill

Each return fetched a certificate of 7.8 kB, which takes about 9 s of spare airtime at peak, where one member returns every 15 s.
The certificate of its own resume serves as well, so it now fetches only the roster changes. With 24 members on 300 kbit/s, 65 of
71 first queries were of that kind.

That does not complete the logs. A transfer takes 12 bytes, so one copy of the log takes over 2% of the channel with loss, and
backfill gets 1%. After an hour of that test, all but one of the members that had lately received a page lacked 20,000 records or
more. More airtime would exceed 70% or lengthen the period.

## Left

- Overlapping catch-ups share 20 kB/s, and each counts the other's bytes. They are the misses of `absence.toml`.
- A client that arrives just too late for a checkpoint waits for the next, about 1.6 s instead of 0.9 s. Sending it the missing
  events would cost 26 kB per second of lateness, more than the transfer rate.
- By estimate, a columnar snapshot would save 1.3 kB, and anchors that reuse the hashes of the debit evidence 1 kB.
- The debit signatures could leave the snapshot, since they authenticate themselves. The audit would then follow the restore.
- The chain from an old stall code grows with the turnover unless a quorum of its roster stays. The code's author could sign a
  recent roster instead, which makes a newcomer trust that key for longer.
- Each member lacks another tenth of the log, so combinations of pages could serve several at once.
- A payee's stream waits for its whole missed history, which for the busiest payees is hundreds of kB after 15 minutes.
