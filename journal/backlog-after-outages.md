# The backlog after a heal or a mass return

## Problem

After 26 of 80 members were cut off for 40 s, the last pending transfer took up to 35 s to become final. After `mass_return` it took 17 to 29 s. The limit is 15 s.
Every figure is one simulated run, in seconds. Other parts changed between the tables, so only the columns of one row compare.

## An outage counted as loss

One or two payers made no progress for about 20 s, until the load ended. The guess was that their retries were too slow. With faster retries they stalled as long, and a trace showed
that their grant for messages kept receding.

A link derives its delivery ratio from the count in each neighbor's reports. It ignored only gaps above 1,024 datagrams, which is about four minutes. So after any shorter absence the ratio fell
to 0.25, for over 15 s. The returning node then overrated all traffic, took honest voters for flooders and the channel for saturated, and left itself almost no airtime.

An outage lies within one interval between reports. So the first interval with less than half of the usual ratio is now ignored if it lasts 3 s, and further ones count.
Without that duration, a mesh of 48 with small frames formed in 34 to 69 s instead of 21 to 24 s; with it, in 21 to 23 s.

| 26 cut off for 40 s | Before | After |
| --- | --- | --- |
| Seed 2 | 35, in a longer run on a build that also lacked the scheduler's offered load | 9.6 |
| Seed 2, on a later build with the limit of 3 s | | 11.9 |
| Seeds 1 and 3, with pulls that yield (below) | | 13.1, 13.2 |

It did not help `mass_return`: seed 1 had 20 s before and 28 s after, and seeds 2 and 3 had 16 and 27 s, against 17 and 29 s in release 0.5.0.

## The stall after a heal

After an even split the stall was 3 s on the traced seed, and the backlog cleared in 7 s. The two halves' events split the votes, so the next block needs several voting rounds,
at a period of 420 ms that the backlog's payloads cause.

In `mass_return` the time from the last return goes to three things:

| Phase | Duration | Cause |
| --- | --- | --- |
| Returners fetch the journal | 3 to 13 s | A stalled group starts no checkpoint. Three servers send different segments, and on the saturated channel each is limited to an equal share, while uncoded answers to pulls take 40 kB/s. One member needed 13 s for 52 kB. |
| Split votes are decided | 3 to 8 s | Rounds at a period of 500 to 700 ms. Members that are one block behind count as returners, so turns yield again, and servers go on with orders that nobody needs. |
| The busiest payer's 1,800 entries | Up to 7 s | 1,024 bytes per event |

## What failed

None of these is in the code. The `mass_return` runs pause for 30 s.

| Option | Without | With |
| --- | --- | --- |
| No pulls while turns yield, seeds 1 to 3 | 27, 12, 20 | 15, 18, 14 |
| The same on seeds 4 to 6 | 18, 15, 17 | 20, 17, 11 |
| That, with a yielding turn every 6 s in place of 2 s | 15, 18, 14 | 31, 17, 11 |
| That, with 1,750 bytes of own entries per event. A pause of 30 s leaves little of that phase. | 15, 18, 14 | 15, 18, 14 |
| That, and only members more than 3 or 8 blocks behind are returners | | 16, 25, 25 or 28, 18, 36; three did not converge in the drain of 20 s |
| Carry retries are paced by the scheduler's grants alone, with no byte rates: 26 cut off | 13.1, 13.2 | 12.4, 17.7 |
| The same: p99 of 45 s of `busy_stall`, with customers that hold a ledger | 3.7, 2.1 | 9.9, 2.4 |

The first row looked like a gain until the second. One build spreads by a factor of two between seeds, so three seeds decide nothing here.

## Next

Exempt the shared stream from the limit on a saturated channel, or make one server send it. Cut segments alike on every server. Answer large pulls with coded symbols. Drop an order once its requester's turns show that it is level.

## Yielding to any stream after a heal

After an even split both halves have the same height, so nobody counts as a returner. In the traced run, turns, pulls and symbols offered 185% of the channel in the second second, and
the servers were then limited to 7 to 9% each. The guess was that turns and pulls should wait while any stream runs after 6 s without a block. It is not in the code.

| 40 of 80 cut off for 40 s: backlog and longest stall | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Without | 12.1, 5.5 | 8.9, 3.1 | 10.3, 3.7 |
| No pulls | 9.4, 3.4 | 9.7, 4.5 | Not run |
| No pulls, and a turn every 2 s; on seed 1 also with [backpressure](floods.md#backpressure-without-the-send-queue) | 9.4, 3.5 | 12.5, 5.0 | 10.0, 2.3 |

`mass_return` had 22.7 s without and 21.0 s with the last row. With pulls off, six servers sent about 300 kB of segments where two of about 20 kB were missing. So the next step is still one server per half.
