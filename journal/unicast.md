# Unicast dissemination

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

## Misses

Eighty members take 60 to 110 s to form on direct links, because about 30 kB of joins go to 79 peers through two to
four voters. Twenty members on `shared_unicast` did not form within 150 s.
