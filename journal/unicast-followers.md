# Unicast media after the common puller

When pulls and answers of the broadcast medium replaced the separate unicast protocol, 80 members took 93 s to form on their
own links, and shared unicast channels collapsed. All figures are simulated, with seed 1 unless stated. Changes to
the roster plan and to sync landed during this work, so only figures in one table are comparable.

## Own links

A trace of when each member finished each block showed non-voters 5 to 10 s behind from about 30 voters on. The period covered
a voter's copies but not the pulls that it answers, so newly admitted members were not live and each epoch added few.

| Variant | Formation of 80 |
| --- | --- |
| Before | 93 s |
| The period covers the followers' pulls (chosen) | 40 s |
| That, with pulls that do not overlap | 53 s |
| That, and voters weighted 16 instead of 4 | 49 s |

The first change also took p99 of 16 members with 180-byte frames from 2.7 s to 0.55 s (three seeds).

## Mesh

Carry requests to distant voters were flooded, at about 13 kB/s per node and link, and sync requests waited behind them. They now
follow the hop counts in hellos. The last of 80 joiners then had its first checkpoint after about 15 s instead of 35 s. With every
other retry still flooded from the fourth on, the floods returned within 5 s, so one in eight is. Pulls that do not overlap did not
finish within the time allowed for the run.

## Shared channel

| Cause | Evidence |
| --- | --- |
| Trains were corrected without the pulls that cross them. | Estimates of 21 to 43 kB/s on 62 kB/s. Counting overheard answers instead gave 41 on 31, because a hub's answers do not cross its own train. |
| Every server took 90% of the channel. | 44 kB/s of symbols were sent on 31 kB/s. |
| The hub waited 32 events for symbols that nobody sends. | It had 20 gaps and had sent 3 pulls, while no block finished for 29 s. |
| Turns repaid pulls that the period already covered. | A share of 0.43 to 0.52 instead of 0.68. |
| Coded answers of two datagrams took three. | The hub sent 19 kB/s for about 8 kB/s of events. |

The scheduler's grant to pulls, the first suspect, was not a cause.

Twelve members with four joiners on 250 kbit/s now converge within the drain time on 9 of 16 seeds. The separate protocol did on 15,
although it took 55 to 81 s to form, against 14 to 45 s on most seeds now. The misses that were traced are slow joins: a block takes 3 to 5 s, and several servers
send one joiner the same checkpoint. None of these raised the count beyond the noise: copies instead of a hub, 1.2 or 2 copies per pulled event, more pulls to the hub,
and a weaker reaction to queueing delay. Four times the message allowance let simultaneous requests take half of the channel, and was withdrawn.
Pulling just before the own turn is untried.
