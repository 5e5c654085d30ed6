# Independent promise check

The fault tests in `huddle-bench` were written by the product's authors, and use its types and its client. A
misunderstanding that both share would pass them. So a model that wrote none of the product listed the promises, and
checked them from outside with its own client and checker: `audit/`, in Python with only the standard library.

## Promises

| Source | Promise | Check in `audit/checker.py` |
| --- | --- | --- |
| P1 | A final result is never reversed, and is the result of that request and no other. | `check_results` |
| P1, P4 | Nothing becomes final without a quorum of the roster at its position. | `check_quorums` |
| P2 | All members show one prefix: equal entries at equal positions, and equal roots at equal lengths. | `check_agreement` |
| P2, P6 | A restarted node is current only after it catches up, also from an old or empty disk. | `check_restarts` |
| P3 | The roster at each log length follows from the log's membership entries. | `check_rosters` |
| P5 | A key that forks is expelled, every member holds the proof, and it verifies offline. | `check_accusations`, `check_liveness` |
| P6 | No fault makes an honest node fork. | `check_accusations` |
| P6, recovery | The group recovers unaided, also when all nodes die during an epoch change. | `check_liveness` |
| cli, http-api | An acknowledged submission survives a kill, gets one result, and keeps it. | `check_durability` |
| cli, http-api | A repeated id never pays twice, and the same id with other content is refused. | `check_idempotency` |
| http-api, recovery | A `failed` submission never executes, nor one that a node with a full disk refused. | `check_idempotency` |
| http-api | A resumed stream delivers every entry once and in order. | `check_streams` |
| cli | `huddle pay` exits with 0 for applied, 3 for rejected and 4 for pending. | `check_exit_statuses` |
| storage | An intact disk reproduces every entry that it reported. | `check_restarts` |
| storage, embedding | A full disk recovers by itself. A key and an invite recover a corrupt or lost store. | `check_liveness` |
| catch-up | Backfill restores the own history and the whole log. | `check_agreement` |
| ledger | Balances follow from the log, and a transfer is rejected for funds exactly when they are lacking. | `check_money` |
| operator-guide | Dissolving under load ends every submission, and gives all members the same closing balances. | `check_durability`, `check_money` |
| operator-guide | Statements and receipts verify offline against the group id. | `check_liveness` |
| README, cli, http-api, operator-guide | The commands work as printed. A missing token, a foreign `Host` or `Origin`, an ambiguous amount, a repeated top-up, and a draw or refund above its limit are refused. | Run once, command by command |

Not checked here: loss of unsynced writes (SIGKILL keeps the page cache), dishonest behavior other than a cloned key, a
ticket spent at two stalls, the UDP transports, the wallet page, the mobile bindings, and every figure for speed or size.
That a quorum signed each entry is not visible through the API; the check sees only that none is final without one in range.

## Method

Real `huddle node` processes talk through `huddle radio`. A UDP relay between them drops the deliveries that cross a
partition. Each node has two paying clients, a stream of each scope, and a client that polls status and balance.

- A payment carries its id as its memo. A quarter are instead equal transfers without a memo, and 2% exceed any balance.
- 5% of the calls use the command line. A call with no response is retried under its id. After 30% of the payments the client
  repeats an older id, in a tenth of those cases with another amount.
- A run injects the 20 faults of `audit/faults.py` in a seeded order. After each, all members must vote within 90 s.
- A full disk is `RLIMIT_FSIZE` 0, which the store handles like `ENOSPC`. A corrupt store has flipped bits or is truncated.
- The founder dissolves the group under load. The checker then replays the founder's log and compares every answer with it.

### The checker can fail

`python3 -m audit mutate` falsifies a real record in 13 ways, at least one per check. Each was detected.

## Record

| Seed | Members | Radio | Faults | Submit calls | Final transfers | Streamed entries | Violations | Slowest recovery |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 7 | Default | 20 | 17,371 | 9,990 | 83,346 | 0 | 10.1 s |
| 2 | 12 | Default | 20 | 31,252 | 16,438 | 181,269 | 0 | 7.6 s |

## Findings

| Finding | Outcome |
| --- | --- |
| Three pages said without condition that a repeated id never pays twice. After a wiped, corrupt or rolled-back store it does: 95 and 107 ids at seeds 1 and 2. Only the recovery page said so. | The pages now state the limit, and the checker permits one more execution per disk loss that could have erased the id. Removing the limit would put ids into the log. |
| The operator's guide saved a statement into a directory that did not exist, so that command and `settle` failed. | Guide fixed. |

### Mistakes of the check itself

- It expected a `deposit` entry in the recipient's own history. The recipient sees the `funded` entry that follows it.
- It did not count a rollback against an id that was acknowledged before the backup, although a wipe in between had erased it.
- In a trial run the paused nodes, and only those, died without a log line at the moment when the launching shell exited.
  That run was discarded. The cause was not confirmed.

## Changes to fault tests

The commits that changed an existing fault test were reviewed. These made one less strict:

| Commit | Change |
| --- | --- |
| 2853461 | `flooding_members_and_outsiders_do_not_starve_gossip` requires 65% of the expected rate instead of 85%. |
| 3a71f0b | `an_hour_without_a_quorum_costs_no_memory_and_ordering_resumes` requires a flat DAG after 300 s instead of 60 s. |
| 3a71f0b | `an_old_disk_in_the_same_epoch_is_detected_and_gets_a_new_voter_id` accepts several epoch changes instead of one. |
| db42780 | The campaign has no turnover on multi-hop or mesh radios, where a departure can disconnect the group. |
| 8ce0222 | `flood` no longer requires an ordered event of the attacker, nor `valid_flood` a rate-limited catch-up request. |

42975cb relaxed the P4 check for one-way partitions. That is correct: voters who hear a payer can order its payment.
