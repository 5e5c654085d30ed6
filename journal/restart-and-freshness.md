# When a restarted node may sign and report

## Problem

A disk cannot tell that it is old. A node must not sign a second event for a sequence, and must not report an old prefix as
current. A whole group of 80 must still recover from power loss in 5 s.

## The challenge

| Option | Result |
| --- | --- |
| One signed reply per challenge, with the latest event | Not built. 80 x 79 replies of about 290 bytes are 1.8 MB, or 15 s of the channel. |
| One signed reply for all challenges heard, relayed to all members | 289 kB of messages offered in the first second. A restarted link knows no neighbors, so it relayed everything. |
| The same, sent to neighbors first and relayed only on retries (chosen) | 100 kB in the first second. The first transfer is final 1.5 s after the restart. |

A voter used to start catch-up together with its challenge. After a whole-group restart every member then asked all others,
and offers reached 485 per second. It now starts catch-up only if it hears the group far ahead, or nobody answers.

In campaign seed 602488, a quorum of 3 of 4 confirmed a rolled-back voter's claim. It signed, met its own lost event 90 ms later,
and was expelled. A roster of up to 9 therefore waits two round trips for the remaining voters. That narrows the gap and does not
close it. A larger roster would nearly always wait the whole time, since some reply is lost.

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
