# Unicast dissemination

[Pulls](pulls.md) have replaced the pushes and requests of this entry. The order of copies remains.

## Direct links

I expected batching through relays to beat a copy of each frame to every peer. On paper it does not: a relay saves at
most the 109 bytes of frame overhead on a frame of about 290, and costs a second hop. So I kept the copies and worked on
their order. Sending 79 takes 190 ms, and a receiver needs an event only by its own turn.

Gossip and consensus alone, 80 voters, empty events, 44% of 1 Mbit/s, one seed:

| Order of copies | p50 | p99 |
| --- | --- | --- |
| The transport's broadcast (baseline) | 1410 ms | 1751 ms |
| Fixed order, requests to one peer | 1418 ms | 1792 ms |
| Next speakers first, by arrival time, offset of 1.0 round trips | 1165 ms | 1448 ms |
| The same, offset 1.15 | 1429 ms | 1802 ms |
| Arrival time corrected by the copy's index, offset 0.3 | 1361 ms | 1698 ms |
| The same, offset 0.5 (0.55 chosen) | 1142 ms | 1490 ms |
| The same, offset 0.8 | 1257 ms | 1531 ms |

The best row without the index is next to a cliff, because the offset feeds back into the measured round trip.

In the whole engine two more changes mattered. Copies of a fragmented frame overflowed the radio's queue of 128, so the
last peers never got them; they are now released at the link's bitrate. And the busiest payer used 0.594 of its link; a
voter with long turns now sends no repair. With both, and a change to the coding that landed in between, p99 went from
2080 to 1546 ms and airtime to 0.474.

## Six links

| Design, 40 voters | Fanout 3 | Fanout 6 | Fanout 6, 40% loss |
| --- | --- | --- | --- |
| Push, and requests for gaps | Stalled at fanout 4 | 1444 ms | Stalled |
| Push, and pulls of events older than a quarter of a round trip | 2320 ms | 1459 ms | 2352 ms |
| Push, and pulls of all events (chosen) | 1617 ms | 1448 ms | 2253 ms |

These are p99. Pulls alone used half the bytes per event and gave 2164 ms. A node relays only verified events, so one
lost event delays all its descendants, and redundancy pays for itself.

Two feedback loops had to be broken:

- A node with a longer period relayed more per turn, and so lengthened its period again. At 80 members p99 was 9.3 s.
  Normalizing per event gave 11.6 s alone, and 2.8 s together with paced copies and concurrent changes to gossip.
- A lagging node relays nothing back, so all its neighbors push everything and answer its pulls, which overflowed its
  downlink and kept it 1.7 s behind. Answers to a push target are now limited to 5% of the share.

## Failed

Treating a crowd of joiners as a mesh, to spare the first voters 79 copies, did not speed up formation (89 s against 85
s). Voters that got no direct copies never learned that they were linked, and p99 was 10.6 s.

## Crowds, shared channels and recovery

At eb2881b about one campaign run in seven stalled on unicast media, and 20 members did not form on `shared_unicast`. A
table of offered bytes per second by kind of frame, from the simulator's trace, showed the causes one after another. All
figures are single simulator runs. Other changes landed between the rows, so no gain is measured strictly alone.

| Symptom | Cause | Change | Result |
| --- | --- | --- | --- |
| 20 members did not form on a shared channel | Every joiner got a copy of every turn, offer and reply. | Joiners pull; messages go to the neighbors that need them, within a budget. | Formed in 57 s |
| p99 3.7 s just after 80 members formed | Pulled events counted as lost, which tripled the repair data. | A new voter restarts its loss estimate. | 1.7 s |
| Periods of 10 to 23 s on an idle channel | Requests and hellos come at a fixed rate, so a longer period collected more of them per turn. | They count up to half as much as the copies. | 7 members at 250 kbit/s formed in 39 s, not never |
| 45 kB/s of requests and 2 kB/s of answers, for good | One budget served both, and a due request always took it first. This was also the slow recovery after a whole group restarted. | Answers have their own budget. | Of 21 failing seeds, 13 failed before and 6 after. The stall after a restart with a rollback fell from 9 s to 0.8 s. |
| Stalls of 12 s on an idle channel at 40% loss | Retries backed off quadratically, and went to a random voter. | Linear backoff; retries go to the creator and to several holders. | 6 members formed in 79 s, not never |
| An estimate of 25 MB/s for 1 Mbit/s | A paused process read a whole probe train at one instant. | Such trains are ignored. | |
| An estimate of 9 kB/s for 31 kB/s | Bursts of copies looked like saturation, and each one slowed the model further. | Only a model that implies little utilization is slowed. | |
| Restarted voters waited 60 s in a mesh | Replaced links still counted, so the mesh looked fully linked and replies went nowhere. | Up to 12 neighbors may be a mesh, and a relayed message marks its origin's link as lost. | 3.8 s |
| 20 members took 170 s to form | The voters outran the joiners, which fetched one checkpoint after another. | In a crowd, relays displace turns. | 71 s |
| 80 members did not form in 2,500 s | All joiners fetched from one server at once and timed out. Their requests then displaced their pulls. | Four fetches at a time; pulls are served first. | Formed in 1,704 s |
| 80 real processes on a fast network stalled | Nothing limited the period but 100 ms, which is 63,000 datagrams/s. | 4 ms per copy. | 20,000 datagrams/s; all 4,490 transfers final |

The last row is from one busy machine, with a relay on a TUN device that drops 20% and delays by 50 to 70 ms. The run
before the change did not finish, so the frame rate is measured but its being the only cause of the stall is inferred.

### Requests in place of coded repair

I expected requests to beat coding on a shared channel, where a period is many round trips long and a lost copy costs
about as much either way. They do not: every loss holds up all later events, and requests are served one after another.
p50 and p99 in ms on `shared_unicast` at 150 transfers/s, seed 31:

| Repair | 5 members | 10 | 20 |
| --- | --- | --- | --- |
| None | 2305, 3783 | 4600, 8284 | 6949, 9379 |
| Only with four events per round trip | 426, 1164 | 1167, 2842 | 7764, 10909 |
| That, at 0.6 times the rate | 555, 1713 | 2508, 6618 | 10134, 14503 |
| Always, except from busy payers | 422, 1107 | 1613, 3735 | 9335, 15040 |
| Always, from everyone (chosen) | 416, 734 | 1376, 3174 | 4961, 7671 |
| Before all these changes (5f53954) | 375, 758 | 1049, 2095 | 3779, 6039 |

Two copies of each turn in 180-byte frames took p50 from 4.8 to 2.7 s for 12 members on their own links, and from 4.1 to
19 s for 10 on a shared channel, where they are therefore sent only above 30% loss.

### Other attempts

- Treating up to 12 neighbors as a mesh in gossip too turned off the crowd's pulls in small groups, and 12 members formed
  about a quarter more slowly.
- Limiting each answer to a pull to the puller's equal part of 300 ms left two thirds of the voters' airtime unused.
- Charging a crowd's relays to the period made it overshoot to 23 s after the first burst of joins.

[Pulls and the hub](unicast-hub.md) replaced the crowd's pulls and the second copy of small frames, and lists the misses.
