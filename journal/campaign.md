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

## Open failures at 61826a6

None of these scenarios provably exceeds its medium's capacity, so all of them stay in the generator.

| Class | Count | Seeds |
| --- | --- | --- |
| Several hops: joiners do not become voters in time | 3 of 508 broadcast runs | 50076, 50162, 50473 |
| `shared_unicast`, mostly with joiners, cheats or 250 kbit/s; not traced | 8 of 365 | 60549, 60690, 61228, 61345, 61619, 61781, 62255, 63535 |
| `unicast` with turnover and long outages; not traced | 3 of 396 | 60637, 61878, 63383 |

Three more classes occurred in about 1,500 runs at the commits just before, and were not shown to be fixed:

- A member that the quorum needs restores the checkpoint that ends an epoch, and its requests for the later events stay
  unanswered (two runs).
- No honest member holds a proof against a forker (four runs). In one the forker was muted first. In the others the second
  side may never have verified anywhere, which the checker does not establish.
- A member with a rolled-back disk forked (one run). Probably no replier to its challenge held the lost event, which
  the design accepts and the checker does not.

## Seeds that changed meaning

Drawing slow disks from the generator's shared random stream turned every fixed seed of the test sweep into another
scenario. The earlier seed 25 still fails: members restored from a checkpoint cannot replay a colluder's forked events, and the
group needs them for a quorum, so it makes no newer checkpoint. It is kept as
`scenarios/stalls/collusion_after_restore.toml`.
