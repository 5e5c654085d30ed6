# The pace of polls, and the load of direct links

All figures are simulated. Sync and carrying changed during this work, so only figures in one row are comparable.

## Mesh

`mesh.toml` formed in 66 s, with p99 of 9 s. If each event reached each member once, in coded 180-byte frames, the period would be
0.26 s. Overlapping pulls bring it about four times, and the period is 0.9 s. Latency is about 3.5 times the sum of half a period and the
second in which an event spreads, so the spread matters more than the copies.

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| A full founding roster starts at once and forgets the founder's event sizes; turns do not repay pulls; carry requests are never flooded (they had taken 5 MB/s). Measured together. | Forms in 67 s | 56 s | Yes |
| Polls wait for the airtime of the latest answers | 56 s | 51 s | Yes |
| Less overlap and a shorter period: 0.8 or 1.1 answer times between pulls | p99 6.0 s | 14 s, 20 s | No |
| Links in rotation instead of at random, with polls during a sync | 6.0 s, 51 s | 5.1 s, 41 s | Yes |
| 0.35 answer times between pulls instead of 0.5 | p50 4.3 s | 3.9 s | Yes |
| A member far behind polls even if it has heard every voter of its roster | Seed 31 forms in 125 s | 32 s | Yes |
| The founder's period is two answer times, so the second hop's joins reach the founding roster | 32 to 61 s on six seeds; 48 members in 50 s | 36 to 46 s; 21 s | Yes |
| Up to three times the wait after long answers | 32 to 61 s | 52 to 63 s on five seeds, and p99 up to 15 s | No |
| 0.65 times that wait | 36 to 46 s | Four of six over 56 s | No |
| A slower average of the answers, or a period of 3.3 answer times | 36 to 46 s | 36 s to over 52 s | No |

Four new seeds (71 to 74) in full formed in 39 to 45.5 s, with p99 of 4.1, 4.1, 4.9 and 7.9 s. The traced runs with a high p99 had one or two
blocks that took 6 s at every member; the cause is unknown. Four more (81 to 84) formed in 39, 47, 50 and 51 s.
One formation in six suspends a lagging voter.

With sleeps, joins and a partition, 30 members on four links or at 40% loss have p50 of 5 to 6 s, where version 2, which pushed events, had 2 to 2.5 s.
A period 1.6 times as long gave 2.3 to 4.4 s, but formation took up to 49 s.

## Direct links

| Change | Without | With |
| --- | --- | --- |
| A voter with long events sends fewer symbols | Busiest link at 58% | 49% on that seed, but 51 to 54% on three others |
| No immediate repetition of an uncited event. The busiest voters had sent a third more frames than the others. | 54% | 48% in a shorter run of that seed |
| Polls during a sync (withdrawn) | | A late joiner of 16 members with small frames lagged for 13 s on two of six seeds |
| A backlog is pulled with one summary | p99 over 5 s on one of eight seeds of that group | On one of sixteen |
| The order of copies follows the shortest answer time | The measured round trip drifted from 270 to 460 ms | No proven gain |

In full, three new seeds (71 to 73) have airtime 0.50, form in 27 to 32 s, and miss with p99 2.3 s. Runs of 30 to 60 s have 1.7 to 1.9 s.
I took the drift of the round trip for the cause of that growth, but it remains. Turns are not aligned on this medium, which is the next suspect.

## Shared channel

Twelve members with four joiners at 250 kbit/s remain marginal.

| Option | Runs that converge in time | Kept |
| --- | --- | --- |
| Forgetting the founder's event sizes | 2 of 12, against 6 | No |
| The period allows for the pulls themselves | 9 of 16 new seeds, against 4 | Yes |
| No congestion control | 0 of 8 with p50 63 s, against 1 with 49 s | No |
| No hub | 0 of 12, against 6 | No |
| More pulls to the hub, rarer pulls, or a longer memory of what was sent | 5 to 7 of 12, against 6 | No |

Up to nine members never measure the channel, because the link sends no probe with a copied frame. Addressing each copy takes five members
from p50 1.05 s to 0.35 s; it is not merged, because the run with joiners above then missed its drain time.

At 1 Mbit/s, on two seeds, p99 is 6 s for 10 members and 8 to 26 s for 20 at 150 transfers/s. Forty members at 50 transfers/s form in 125 s and have 16 to 23 s.

## Copied turns carry no probes

On a shared unicast channel the link sends no probe or report with a copied frame, so a group of up to nine members keeps the initial
estimate of 250 kbit/s. Addressing each copy separately was tried and is not adopted, so the fault remains.
