# The slowest payments on real radios

All figures are from the simulator with 80 members, in ms. One split vote delays about a second of payments, so a single incident can set the p99 of a
run of under 100 s. Counts of late events and of split votes proved more useful than p99.

## Method

A temporary patch traced every event's creation, parents and arrival at each node, and every datagram. The DAG hardly depends on the ordering rules, so a
second tool replayed a trace through `huddle-consensus` at about eight nodes, with other rules. That took 4 s in place of 3 minutes. It only approximates roster
changes, and leaves out the quarter of the nodes that lag most.

## Results

One run each on seed 31415001, at full length unless noted. "Before" is the scoreboard's last figure. The builds also held other work of the same day.

| Scenario | Before | After | Limit |
| --- | --- | --- | --- |
| `access_point`, 100 s with sleeps of 40 s | 2,600 | 905 | 1,100 |
| `unicast`, 60 s | 2,100 | 1,758 | 2,000 |
| `contention` | 1,900 | 1,357 | 1,200 |
| `noisy` | 4,000 | 2,830 | 2,200 |
| `weak_members`, unaffected pairs | 2,400 | 1,795 | 1,300 |
| `failure_at_peak`, unaffected pairs | 1,800 | 1,334; 1,521 before the announcements were spread | 1,200 |
| `fading` | 6,100 | 4,807 | 4,500 |

**`peak` did not gain.** With 120 s of load and sleeps of 60 s, the build before this work had 1,060, and two builds with it 1,204 and 1,369. Both had one incident:
a voter's pulls after a pause of 1.4 s met a checkpoint, and needless repetitions lengthened the queue. The higher tolerance for those was then limited to channels with collisions, which took 1,369 to 1,098.
`fading` formed in 70, 45 and 25 s on seeds 31415001, 3 and 4, against 44, 51 and 34 s before.

## Access points

The beacon inference worked until the first sync. Then p99 was 2,380.

| Cause | Fix |
| --- | --- |
| A sync added 30 long datagrams to a burst. The turns started on the predicted time, inside it, and stretched it to 194 ms. | The window starts after the last datagram of the present burst. |
| One stretched burst dropped the schedule. Without it, all later bursts were stretched too, so it never returned. | The schedule lasts while some burst starts on time. |
| A turn that was deferred to a window got a second turn in it. The deferred turns left together, and their retries ran into the next burst. | The pacer moves the turn with the window. |
| The scheduler counted a datagram once, although it crosses the air twice. | It is charged twice, trains start only early in a window, and a turn has one spare symbol in place of 1.5. |

The first two fixes alone gave 2,124. All gave 959, and 0.03% of the events collided in place of 2.5%. These are runs of 30 to 50 s on seed 1 with frequent returns.

## Repetitions

In `noisy`, 1.5% of the events lose both their frames. A symbol covers a random half of the roster, so four frames in a row often left out an event that had
arrived. The resulting needless repetitions tripped the limiter for a quarter of the time, and the needed ones then waited a period.

| `noisy`, 40 s without churn, seed 1 | Needless, of all repetitions | Events over 300 ms late |
| --- | --- | --- |
| Before | 124 of 283 | 45 |
| An unverified citation acknowledges an event; at least one symbol in the second frame | 43 of 152 | 19 |
| That, without the two limiters | 37 of 145 | 17 |
| That, and a repetition after a timeout, for creators in a fade | 412 of 527 | 18 |

The acknowledgement was wrong: a lagging voter cites the previous event, and the creator then never repeats. A citation now only restarts the count of omissions.
The timeout was dropped. The limiter for a busy channel stays, because `contention` had 24 late events without it and 7 with it. The other now tolerates 15% in place of 6% where turns regularly collide.

## Slot order

A voter in a fade cites old parents, so its offset fell and its slot came before its event. Replays, p50 and p90:

| Offsets follow | `weak_members` | `noisy` | `fading` | `peak` |
| --- | --- | --- | --- | --- |
| The parents | 1,171, 1,471 | 1,469, 2,352 | | 674, 807 |
| The citing events | | 1,437, 2,235 | | |
| The parents, and fall eight times more slowly than they rise | | 1,437, 2,286 | | |
| **The later of the two** | 1,043, 1,307 | 1,426, 2,177 | 2,498, 3,158 | 673, 804 |

The simulated run of `fading` had 2,639 and 3,636. Moving returned or stale voters a whole period later gained nothing, or cost 160 ms: a slot that comes after its
event makes the voters pass the previous slot early.

## One split vote blocks all later slots

**This still holds.** Any deadline splits the votes on an event that arrives just then. Replays, p99:

| Rule | `noisy`, two runs of 100 s | `contention`, two runs | `weak_members` | `fading` | `peak` |
| --- | --- | --- | --- | --- | --- |
| Pass at 36 voters, as before | 2,824, 2,706 | 1,911, 1,734 | 1,882 | 4,123 | 970 to 1,057 |
| **At 44** | 2,441, 2,305 | 2,010, 1,447 | 2,381 | 4,123 | 973 |
| At 54 | 2,441, 2,306 | 1,735, 1,457 | 2,346 | 5,099 | 970 |
| Never | | 1,574 | 1,914 | | 1,171 |
| At 70, and round 1 starts a period later | 2,315 in the second | 1,822 | 1,647 | 5,899 | |
| Omissions by 14 voters that saw 40 later events override a late candidate | 2,423, 2,339 | 1,579, 1,805 | 1,566 | 5,432 | |
| A slot for every eighth voter | 2,647 in the second | 1,643, 1,323 | 1,532 | 4,253 | 1,022 |

Rows come from slightly different offset rules. No rule wins everywhere. At 36 the deadline fell on the creator's next turn, which is where late events gather, so
44 was chosen. It is worse in this run of `weak_members`, whose onset has events of any lateness. Overriding omissions would let a dishonest third empty every slot.

## Other causes

| Cause | State |
| --- | --- |
| A returning member counted turns of an epoch that it could not read as lost, reported 52% loss, and lengthened the period by a quarter. | Fixed. In the same run the false reports fell from six to two, of at most 35%. |
| Twenty returners announced their skipped events in the same second, which with the answers took 30% of the channel. | The announcements are spread over 8 s. |
| On a saturated channel the server of a sync or backfill queues symbols ahead of its own turns, which were up to 950 ms late. | Open. Next: while the channel is busy, at most one such datagram per backlog. |
| A checkpoint's signatures lengthen one period's turns by 45%. With a sync and backfill, `contention` then loses a sixth of its events. | Open. Signing over two turns and no borrowed backfill gave 2,096 against 1,710, because of a probe train at such a time. |
| With 20 of 80 voters absent each phase needs 54 of 60 turns, and their first slots need round 1. | Open. That alone puts about a second of each failure over 1,300. |
| `weak_members` needs two symbols per event, and so a period of 470 ms. | Open. p90 is 1,300, so the limit needs a cheaper code. |
| In one run of `noisy`, trains put the frame overhead at 144 bytes in place of 100, which lengthens the period by a tenth. | Open |

The 60 ms batches and the count of collisions as load were suspected of the last regression. No trace pointed to them, and neither was switched off to check.
