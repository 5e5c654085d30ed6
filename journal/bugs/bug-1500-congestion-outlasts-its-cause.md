# Bug 1500: congestion on a contended channel outlasts its cause

- **Found by** the site's rehearsals on real processes: a peak group, 11 kitties and 8 stalls (670 phones) open within 50 s on one channel of 6 Mbit/s.
- **Symptom.** For over a minute after formation, kitties without payments keep sending, present voters are suspended and resume, and the peak group has 41 to 50 of its 80 voters.
  The p99 was 3.4 and 18 s in two runs on an idle machine, and 70 to 150 s on busy ones.
- **Cause.** Collisions looked like free airtime, a least charge per datagram starved repair and sync, and each server claimed the stream's guarantee. Congestion also added unordered events and suspensions.
- **Fix.** See [the crowded channel](../crowded-channel.md) and [quiet groups](../quiet-groups.md#many-quiet-groups-on-one-channel). The sections below were written before it.
- **Test.** `six_groups_without_payments_become_idle_after_a_short_outage`. Six groups of 18 share 300 kbit/s, and five voters of each are out of range for 15 s.
  From 40 to 50 s after their return the airtime was 74 to 94% on seeds 1 to 10, against about 10% before the outage.

The test needs no batches, commit time, CPU budget or late headers. That the rehearsals have the same cause is an inference from their symptoms.

## Measured

Time from the return until 10 s have under 20% airtime, in the test's scenario:

| Variant | Seeds | Idle after | Never idle |
| --- | --- | --- | --- |
| One group | 1 to 3 | At most 50 s | 0 |
| Three groups | 1 to 3 | 60 to 110 s | 0 |
| Six groups | 1 to 10 | 90 to 150 s | 2, with 99% airtime after 350 s |
| The stream waits for other contenders (without option B of [bug 1302's fix](../crowded-catch-up.md)) | 1 to 10 | 90 to 150 s | 1, after 210 s |
| Without options A and B | 1 to 10; 9 did not form in 240 s | 110 to 210 s | 0 |
| At most one pull per period | 1 to 3 | 170 and 180 s | 1, after 210 s |

So there are two effects: a slow recovery on every seed, and a congestion collapse on some. These counts are too small to attribute the collapse to bug 1302's fix.

**The slow recovery.** The next two figures come from runs whose outage follows the formation at once, and in which each returner pays once.

- In a trace of seed 2, five groups gained at most one block each from 10 to 50 s after the outage began, and the sixth finished none before 40 s. The median period rose from 0.3 to over 4 s, and the turns' share fell to 0.047.
- The roster change that suspends the absent voters applied 41 to 101 s **after their return**. In four runs, 52 of the 54 suspended voters were those, and 2 had never been absent.
  Their `Resume` entries then need further epochs. So most false suspensions here are correct reports that are ordered late.

**The collapse,** in a trace of the test's seed 2. The counts are datagrams of all groups in 20 s, and the channel carries at most 750 kB in that time.

| Seconds after the return | Turns | Messages | Pulls built | Sync, kB | Median delivery ratio |
| --- | --- | --- | --- | --- | --- |
| 40 to 60 | 1,307 | 683 | 676 | 174 | 0.65 |
| 140 to 160 | 727 | 2,765 | 2,750 | 355 | 0.53 |
| 160 to 180 | 773 | 1,524 | 1,506 | 692 | 0.51 |
| 180 to 200 | 87 | 3,578 | 3,083 | 389 | 0.49 |

Each group's total share stayed at about 0.126, yet the sync alone offered up to 92% of the channel. The measured round trip stayed near 0.2 s at periods of 2 to 5 s.
