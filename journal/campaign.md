# The random campaign

## Keeping scenarios within the promises

Suspension shrinks the roster around cheats, so random absences break the one-third bound. Limiting the absences would
have excluded whole-group outages from every run with cheats. Instead each scenario sets `min_voters` to three times its
faulty members, plus one, plus its departures. A member that loses its disk or vanishes counts as faulty.

The first generator let random departures disconnect a multi-hop line, which no protocol survives, so for a while turnover
occurred only on one hop. It is back on every topology: a newcomer takes the position of the member that is leaving, which
leaves at most one gap in the line.

## Results

| Commit | Runs | Violations | Other failures |
| --- | --- | --- | --- |
| About 658dfe5 | 2,250 | 10 | 132 |
| eb2881b | 3,422 | 1 | 118 |
| 61826a6, seeds from 50000 | 626 | 0 | 3, and one run that never ended |
| 61826a6, seeds from 60000 on unicast media only | 762 | 0 | 11, and one run that never ended |

A run at 61826a6 costs 1.3 core-seconds on average, without the one that never ended.
[The unicast journal](unicast.md) has the causes on those media. Other changes landed between the rows, so the gain of each fix below is not measured alone. Any change reshuffles a seed's
run, so a seed that passes after a fix is weak evidence.

| Finding | Cause | Fix |
| --- | --- | --- |
| A joiner halted with `join_rejected` | Its checkpoint predated its inviter's appointment. | It waits until it is current, or for 60 s. |
| An acknowledged transfer was neither pending nor final | Inferred from the code: a lagging payer failed it for an unknown payee. | It fails only after a later own event is ordered. |
| A new transfer took the result of an equal old one | After an empty disk and a second restart, any stored request could match any missed entry. | Only the next request can match. This narrows the case and does not close it; that needs the submission id in the entry. |
| P4 reports on one-way partitions | The checker ignored that the cut-off side hears the payer. | Those listeners count. |
| The DAG grew without a quorum | Exposed forkers certified events, which refilled the pipeline. | A bound on live events per creator. |
| Recovery at 4 events per second | Refused chains were admitted one event per 250 ms. | No wait between them. |
| Members one block behind an epoch change stalled | They addressed voter ids that their peers had replaced. | Nodes answer under former ids too. |
| A lagging voter never requested events | One withholder's frames made the group look busy. | That takes a third of the senders. |
| Round trips of 16 and 74 s | The first sample after a restart spanned an outage. | Samples are capped. |
| Orphans with no gap, or answered only by suspects | Parents misread after a fork or a restart. | They are requested with whole hashes. |
| A catch-up got offers without checkpoints (seed 230023, after eb2881b) | Client and server judged the distance with rosters of different sizes. | A client that needs a checkpoint omits its progress. |
| A panic in the channel estimate, found by the fuzzer | Peers reported no overhead, which gave 0/0. | A positive initial value. |
| A run never ended, and grew to 8.6 GB (seed 50328 at 61826a6) | The engine requested a missing event again as soon as ordering had refused it, and gossip delivered it again at once. | Only an accepted event triggers the next request. |

## Small groups first

At d6bf7fb, 123 of about 16,000 runs stalled and 5 reported a violation. A run of 4 members costs a fifth of the mean, and reaches
the same engine code, so the search continued with `--members` 4 to 9. The rows differ in their selection, so only the first two compare.

| Commit | Selection | Runs | Violations | Stalls |
| --- | --- | --- | --- | --- |
| 4a41e24 | 4 members, broadcast, seeds from 0 | 2,332 | 4 | 12 |
| Just before 85d46d6 | The same | 6,612 | 0 | 10 |
| ba5ec00 | Any size, one hop, from 140000 | 1,563 | 0 | 3 |
| 66553e8 | 4 members, from 500000 | 3,015 | 0 | 4 |
| 8b89998 | 5 members, one hop, from 3000000 | 1,580 | 0 | 1 |
| 8b89998 | 4 members with a rollback, from 3100000 | 2,380 | 0 | 0 |

| Finding | Cause | Fix |
| --- | --- | --- |
| A restarted node was current too early; a rolled-back one was expelled | See [restart and freshness](restart-and-freshness.md). | |
| An acknowledged transfer was neither pending nor final | All voters left, and the transfer failed with `dissolved`. The driver never asked. Every such report that was seen again had turnover, and none has occurred since; they were not traced one by one. | The checker verifies that outcome. |
| Members were stranded after a dissolution | The driver switched a leaver off at the instant when it reported `dissolved`. | The node keeps running, as a daemon does. |
| A roster of 3 stalled | A member left while a pending checkpoint was adding it, and stopped gossiping. | It votes until it is removed. |
| A joiner's requests stayed pending | All holders of its missed records had left, or the founder was wiped before anyone had fetched the first records. | A leaver stays while queries go unanswered, and the first records come with the reply. Staying for any query kept leavers for up to a minute under churn. |
| One voter's transfers stayed pending | After a one-way partition, the others fetched its chain one event at a time, or had misread a parent. | It resumes under a new id. |
| A restarted voter never voted again | It counted itself as needed and sent no `Resume`, while new blocks kept resetting its timeout. | Eight blocks show that it is not needed. |
| Two restarted voters waited for up to 75 s | Their challenge's log length had been ordered with a withholder's help. | A timeout of 10 s. A first version, which also required that no checkpoint was sought, did not change that run. |
| A returning member never sent `Resume` | In an idle group, one broken chain looked like a backlog. | The backlog counts only in an active group. |

Scaling the interval between probes with the channel took 30 runs of ten stalling 250 kbit/s scenarios from 18 failures to 14.

## Open failures

None of these scenarios provably exceeds its medium's capacity, so all of them stay in the generator.

- Most remaining runs make progress, but too slowly for the 90 s limit. They combine 250 kbit/s, 40% loss or 180-byte frames with
  several joiners.
- Under `valid_flood`, honest voters cite a chain that is over 1,000 events above its frontier, which a needed laggard fetches 64 at a time.
- With an access point and the vote-splitting scheduler, one group estimated its channel at six times its rate.
- Churn keeps removing members while newcomers wait for an invite. On several hops or a mesh that appears to disconnect the
  remainder, which no protocol survives; the topology of those runs was not verified.

## Seeds that changed meaning

Drawing slow disks from the generator's shared random stream turned every fixed seed of the test sweep into another
scenario. The earlier seed 25 stalled because members restored from a checkpoint could not parse events of an earlier epoch; the
colluder's fork, which was blamed first, was not the cause. It is now the test
`crates/huddle-bench/tests/bench/collusion_after_restore.toml`.

## Two forkers that were never exposed

Seeds 3020887 and 3063563 at bf86946 were replayed with a log of every event of the forker at every node. Fork detection was not at fault.
A compact event names its parents without hashes, so its signature can be checked only once all of them are held, and in both runs
dissemination had collapsed after most voters restarted under a flood.

| Seed | What the honest members held |
| --- | --- |
| 3063563 | The forker's chain up to the event before its first fork, and that only 63 s late. Both sides cited honest events that no honest member assembled before the run ended, and every later fork descended from them. |
| 3020887 | The chain stood one event before the first fork for 51 s. Requests then returned only the side that the forker's engine had stored, and the replay stayed about 75 events behind its new forks, which were dropped as too far ahead. |

The wrong guess was that the flooders had got the forker muted: only they were. A side that no honest member verifies cannot affect the order,
so the defect is the collapse. `hidden_forks.rs` covers a forker behind a gap of up to 25 s; it passed before any change, so it guards
the rewrite of gossip and does not reproduce these runs.

With the [defenses against floods](floods.md), both scenarios expose every forker and converge, 55 and 37 s after their load. Seed 4 with 40 members, which has 10 flooders, used to
run without end and now takes 161 s. Of 144 new runs with 7 members none failed; of 145 with 10 members, 4 were slow (9200077, 9200108, 9200109 and 9200137, untraced).

## Small groups find deadlocks

Small runs are cheap, so 34,610 of them, with 3 to 9 members, ran at b5f7dc2 on 168 cores in under three minutes. About 100 failed, most
of them as slow. 22 were stuck, and 16 of those converge since 635aca9. A voter remembered that an event carried a member's entries, and
dropped that record only when it created an event. If the carrier left the roster first and the group then fell idle, no voter carried
the entries again. `scenarios/stuck/9570010.toml` is such a run.

| Seeds, members | Result | Cause |
| --- | --- | --- |
| 9711966, 9850459 and 9851168 (4); 9880845 (7); 9860857 (5) | Stuck: a leaving member does not finish | In 9711966 it never obtains the part of the log that it missed, so a transfer stays pending. The others are not traced. |
| 9880465 (7) | Stuck: five of seven voters are present, and one of them is resuming | Fixed. A device remembered only eight unordered `Resume` entries, took an older one for another store's, and did not sign under its new id. |
| 9870199 (6) | P4 | A false alarm. The transfer at position 195 belongs to a roster that began at 189, whose quorum was present. The checker saw the status with that roster after the entry. |
| 9710560 (4) | P3 | A false alarm. A joiner left before its join was ordered, so the log has no entry of it. |
| 9842193 (3), 9851330 (4), 9730844 (6), 9890171 (8) | P6 | The joiner halts with `join_rejected`, because its invite is not from a present host. The driver counts that as a crash. |

The checker and the driver still report the last three kinds.

## Mixes, neighbors and stalls

The campaign had one group, no contention and no customer without a ledger, and it checked only convergence. The families `mix` and `stall` add those. The former
scenarios keep their seeds as the family `faults`, so that no pinned test changes its workload.

Their limits come from a model that uses no node's estimate: 150 bytes per event, 68% of the channel, eight steps and the repair that 1% of exchanges need. It gives a period
within 250 to 290 ms for 80 members at peak, where 270 ms is measured. It was written before the first run, and not adjusted afterwards.

| Runs | Violations | Stuck | Missed a limit | CPU time per run |
| --- | --- | --- | --- | --- |
| Stalls, seeds 0 to 99 | 0 | 5: [bug 1360](bugs/bug-1360-paced-requests-are-never-sent.md) | 13 | 0.5 s |
| Mixes of 7, seeds 0 to 99 | 0 | 0 | 14: [bug 1361](bugs/bug-1361-mixes-miss-derived-limits.md) | 2.0 s |
| Stalls of 6 with that fix, seeds 100 to 199 | 0 | 0 | 14 | 0.5 s |
| Stalls, seeds 1000 to 1299, and the first 505 from 4000 on a later build | 0 | 0 | 147 slow runs | 0.5 s |
| All families with 5 members, seeds 2000 to 2299 | 0 | 0 | 16 slow runs | 0.7 s |
| All families with 11 members, the first 123 seeds from 3000 | 0 | 0 | 11 slow runs | Not recorded |
