# When a restarted node may sign and report

## Problem

A disk cannot tell that it is old. A node must not sign a second event for a sequence, and must not report an old prefix as
current. A whole group of 80 must still recover from power loss in 5 s.

The challenge and the routine replacement of the voter id have since given way to a [rollback counter](rollback-counter.md).

## The challenge

| Option | Result |
| --- | --- |
| One signed reply per challenge, with the latest event | Not built. 80 x 79 replies of about 290 bytes are 1.8 MB, or 15 s of the channel. |
| One signed reply for all challenges heard, relayed to all members | 289 kB of messages offered in the first second. A restarted link knows no neighbors, so it relayed everything. |
| The same, sent to neighbors first and relayed only on retries (chosen) | 100 kB in the first second. The first transfer is final 1.5 s after the restart. |

A voter used to start catch-up together with its challenge. After a whole-group restart every member then asked all others,
and offers reached 485 per second. It now starts catch-up only if it hears the group far ahead, or nobody answers.

In campaign seed 602488, a quorum of 3 of 4 confirmed a rolled-back voter's claim. It signed, met its own lost event 90 ms later,
and was expelled. A wait of two round trips for the remaining voters of a small roster narrowed the gap, and left 2 forks in 6,400 runs.

## A new voter id

An intact disk and a backup are the same bytes, so no local rule tells them apart. The runs below have 4 members and a rollback
(`campaign --members 4 --fault rollback_disk`, seeds from 0).

| Option | Result |
| --- | --- |
| Skip sequence numbers after a restart | Not built. The two branches would still be a fork to the voting rule, only without a proof. |
| Always take a new id | Not built. A group that restarts together could order no `Resume`. |
| Take a new id unless the group needs the stored one | 2 forks in 2,274 runs. In one, all four voters confirmed while one held the lost event unverified (inferred from the timing). In the other, the node's timeout passed while the audible voters were an epoch ahead. |
| That, repliers abstain while a later event may verify, and an audible voter that does not confirm gets 15 s (chosen) | No fork in 3,417 runs, which include those seeds. The two additions were not measured alone. |

What remains cannot be closed without giving up liveness: if the only holder of a lost event is silent and the quorum needs the
restarted voter, the situation equals a plain restart next to a dead voter. The cost is one epoch per restart.

## The events that a power loss takes

All 80 voters passed their challenge within 1.2 s, yet transfers then took up to 7 s. Each member lacked the 5 to 90 events that
it had received and not synced, and only requests supplied them. The table counts the transfers slower than 2.5 s after a 3 s
power loss of 80 members at 150/s, simulated. `crashes.toml` allows about 430 in all.

| Option | Seeds 1, 2, 3 |
| --- | --- |
| Requests only | 479, 724, 514 |
| Coded repair for retransmitted events, for 4 s | 383, 496 |
| Each voter repeats its last 2 events with its first challenge | 425, 394 |
| Both | 281, 217, 383 |
| Both, but repeating once the challenge has passed | 515, 546 |
| Both, and gossip does not yield airtime to the challenges | 356, 517, 440 |
| Both, with fewer channel probes at the start | 300, 200, 515 |
| Both, with 3 events and one extra symbol per voter (chosen) | 134, 431, 169; then 381, 162, 118 |

The period stays at twice its usual length for 3 s because gossip yields to the challenges, so that looked like the cause. Not
yielding only added retransmissions.

With this and the changes to catch-up up to 2391594, `crashes.toml` has a simulated p99 of 2,213 and 2,196 ms on seeds 1 and 2.
Real processes had 3,865 ms on a machine with three times as many runnable threads as cores, which misses the limit of 2,500 ms.
Of the slow transfers, 55% followed the power loss, 22% the pause and 17% the wiped disks. At 32c7edc, seed 3 had 2,087 ms
simulated, and seed 1 had 3,356 ms with real processes on a less loaded machine. There the pause caused 57% of the slow transfers,
with catch-ups of up to 14 s, and the return of the 24 killed members 25%.

## Being current

The first version let a non-voter report as current once it had reached the log length that its neighbors claimed.
`crashes.toml` showed 20 violations of P6: the group was stalled, returning members installed its last certified checkpoint
at 7,069 entries, and called that current although 7,750 were final.

| Option | Estimated cost |
| --- | --- |
| Every returning member challenges a quorum | 16 kB of a 64 kB budget, and 0.5 s |
| Wait until the own `Resume` is ordered | 1.2 s of a 3 s budget |
| Accept ordered events heard first-hand from a third of the roster, and fall back to the `Resume` (chosen) | None in a busy group |

Submitting needs only the neighbors' claim, so the first payment does not wait for this evidence.

A voter was current at the median log length of its challenge's replies. In campaign seed 809278 that was 36 entries where 92 were
final. No statistic of those lengths can be right: an entry can be final at one member while a quorum only holds its event. After
a restart only the order now counts, by an own `Resume` or event. The first-hand rule remains for a wake, where that wait would miss
the 3 s limit of `absence.toml`.

| After a power loss of 80 members at 150/s, simulated | First result reported | Median member current |
| --- | --- | --- |
| Median length | 1.2 s | Under 2 s |
| Nothing is reported before the own event is ordered | 3.4 to 4.1 s | 4.6 s |
| Final entries are reported after the challenge, and only `is_current` waits (chosen) | 1.1 s | The same rule; not measured again |

The benchmark takes no latency sample while a payer or payee is not current. That alone lowered the p99 of `crashes.toml` from 2,131
to 1,538 ms on seed 1, with 800 more transfers left out. No transfer became quicker.

A first new payment takes 3.7 to 5.3 s there (medians of seeds 1 to 4), because the channel is full: each member sends 1.9 kB of
challenges and replies, and 10 retransmitted events. None of these changed it beyond that spread: one copy of the challenge (4.4
to 5.5 s), the repeated events sent as a turn so that receivers trust them (3.9 to 5.4 s), and that with a coding window of 1 s
(4.1 to 4.9 s). The first was measured on top of the second.

## Idle groups

Heartbeat blocks were not built: four blocks at 80 voters cost about 180 kB, which allows one heartbeat per 48 s within 3% of
the airtime. Each voter pings its successor instead. `idle.toml` measured between 2.6% and 3.7%, of which pings were about 1%
and the backfill after formation up to 1%. Letting a ping double as the pinger's own sign of life should halve the pings. The next
run measured 2.1%, but it also held changes to catch-up.

## Requests without a nonce on an old disk

A backup can hold a request that had no nonce yet, and that the lost run executed. The first version gave such a request the
result of an equal operation among the missed entries. That was wrong: the promise check found a new payment, made after a wipe
and followed by a plain restart, reported as applied at the position of an old equal transfer. The two disks are
indistinguishable. The rule is gone. [Entry tags](submission-identity.md) now tell the two apart.
