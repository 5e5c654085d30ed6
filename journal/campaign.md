# The random campaign

## Keeping scenarios within the promises

Suspension shrinks the roster around cheats, so random absences break the one-third bound. Limiting the absences would
have excluded whole-group outages from every run with cheats. Instead each scenario sets `min_voters` to three times its
faulty members, plus one, plus its departures. A member that loses its disk or vanishes counts as faulty.

The first generator let random departures disconnect a multi-hop line, which no protocol survives. Turnover now occurs
only on one hop.

## Results

| Commit | Runs | Violations | Other failures |
| --- | --- | --- | --- |
| About 658dfe5 | 2,250 | 10 | 132 |
| eb2881b | 3,422 | 1 | 118 |

Other changes landed between the two, so the gain of each fix below is not measured alone. Any change reshuffles a seed's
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

## Open failures at eb2881b

| Class | Count |
| --- | --- |
| `shared_unicast`, including the one violation (P5: a forker was not exposed in time; seed 230061) | 60 |
| `unicast` | 20 |
| Several hops. Non-voters relay no events, so the far end joins one hop at a time and is often suspended again. | 11 |
| One hop, with cheats, 40% loss or 250 kbit/s | 19 |
| One hop, none of those | 9 |

Two of the last class were traced without finding the cause. In 220392 a restored voter receives the events that it
requests and verifies none. In 210195 a restarted member neither finishes catch-up nor requests events. Seed 0 at 80
members and seed 1 at 40 also stall.
