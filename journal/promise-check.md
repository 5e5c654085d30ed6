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
- A run injects faults from `audit/faults.py`, by default all in a seeded order. After each, all members must vote within 90 s.
- A full disk is `RLIMIT_FSIZE` 0, which the store handles like `ENOSPC`. A corrupt store has flipped bits or is truncated.
- The founder dissolves the group under load. The checker then replays the founder's log and compares every answer with it.

### The checker can fail

`python3 -m audit mutate` falsifies a real record in 13 ways, at least one per check. Each was detected.

Two bugs were also seeded into the real binary. With a quorum one too small, 89 payments became final without a quorum.
With a node that is current as soon as it restarts, 45 statuses were stale.

## Record

All runs used the dev profile on 32 shared cores, at load averages of up to 240, so the recovery times are not benchmarks.
"Unicast" is `--medium unicast --max-payload-bytes 400`. The numbers in the last column refer to the findings.

### Before the fixes

| Seed | Members | Radio | Faults | Submit calls | Final transfers | Slowest recovery | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 7 | Default | 20 kinds | 17,371 | 9,990 | 10.1 s | Passed |
| 2 | 12 | Default | 20 kinds | 31,252 | 16,438 | 7.6 s | Passed |
| 3 | 16 | Default | 20 kinds | 36,205 | 20,560 | 58.3 s | Failed: 4 |
| 4 | 8 | 35% loss in bursts | 20 kinds | 19,965 | 12,540 | 41.2 s | No finding |
| 5 | 9 | Unicast | Until the timeout | | | Over 90 s | Failed: 3 |
| 6 | 7 | Default | 24 disk faults and kills | 32,309 | 15,793 | 39.2 s | Failed: 1 |
| 5, later build | 9 | Unicast | 20 kinds | 22,418 | 12,707 | 39.0 s | Failed: 2 |
| 8 | 8 | Unicast | 3 restarts of all | 6,169 | | Over 90 s | Failed: 3 |
| 9 | 7 | Default | 14 interrupted recoveries | 18,175 | 10,811 | 7.1 s | Failed: 1 |

With only finding 1 fixed, seed 8 passed all its 10 faults with a slowest recovery of 66 s. Three more runs of that build
were stopped unchecked, because the fix of finding 2 superseded it.

### After the fixes, at 2b78a48

Together these runs inject all 22 kinds of fault. Seeds 3, 5, 6 and 8 were not repeated at this commit, for lack of time.

| Seed | Members | Radio | Faults | Submit calls | Final transfers | Slowest recovery | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9 | 7 | Default | 14 interrupted recoveries | 15,208 | 8,334 | 17.3 s | Passed |
| 10 | 7 | Default | 8 kinds | 5,467 | 3,167 | 7.6 s | Passed |
| 11 | 10 | Default | 7 kinds; the cloned key was expelled | 5,500 | 3,339 | 34.6 s | Passed |
| 12 | 16 | Default | 5 kinds | 8,623 | 3,550 | 29.9 s | Passed |

The demo, the HTTP examples and the operator's guide, except its steps for a ticket spent twice, also ran at this commit.

## Findings

| | Finding | Outcome |
| --- | --- | --- |
| 1 | False confirmation. After a disk loss and a second restart, a new payment was reported as applied at the position of an equal older transfer, and was never paid. The engine matched requests without a nonce against missed entries by content. | Fixed in 3b7746c by deleting that rule. A restored backup that holds such a request now pays it again. |
| 2 | False confirmation without a second restart. A rolled-back node that had reached only an old checkpoint gave a new payment a nonce that an equal transfer had consumed. | Fixed: a request gets no nonce until its process has been current. The new simulator test loses 2 of 5 payments without the fix. The delay that this adds after a restart was not measured. That left out a node that is leaving or has no account, so [entry tags](submission-identity.md) replaced the rule. |
| 3 | On the unicast radio, a restart of all nodes with one rollback nearly stops ordering: at most 4 blocks in 90 s, with round-trip estimates of up to 134 s. With capped estimates it was 25 blocks in 78 s. | Open. The README lists slow or stalled unicast groups as a limit. |
| 4 | A restarted node reported itself current while 9 entries behind the median of all members. The protocol promises only the median of the quorum that answered its challenge, so this check is stricter than the docs. | Open, and the check is unchanged. The node's prefix was correct. |
| 5 | Three pages said without condition that a repeated id never pays twice. After a wiped, corrupt or rolled-back store it does: 95 and 107 ids at seeds 1 and 2. | Fixed by entry tags. The runs above still permitted one more execution per disk loss that could have erased the id. |
| 6 | The operator's guide saved a statement into a directory that did not exist, so that command and `settle` failed. | Guide fixed. |

Findings 1, 2 and 5 have one cause: nothing in the log identified a submission. Only the equal transfers without a memo exposed findings 1 and 2.

### Mistakes of the check itself

- It expected a `deposit` entry in the recipient's own history. The recipient sees the `funded` entry that follows it.
- It did not count a rollback against an id that was acknowledged before the backup, although a wipe in between had erased it.
- It reported a cloned key's transfers as unrequested, at seeds 3, 4 and 5, because it ignores a dishonest node's calls.
- In a trial run the paused nodes, and only those, died without a log line at the moment when the launching shell exited.
  That run was discarded. The cause was not confirmed.

These corrections to the checker had no second reviewer.

## Changes to fault tests

The later commits that changed an existing fault test were reviewed. These made one less strict:

| Commit | Change | Outcome |
| --- | --- | --- |
| 2853461 | Gossip under a flood needed 65% of the expected rate instead of 85%. | Restored in 703a43f |
| 3a71f0b | Without a quorum, the DAG had to be flat after 300 s instead of 60 s. | Restored in 575ed53 |
| 3a71f0b | An old disk could cause several epoch changes instead of one. | Restored in 575ed53 |
| 8ce0222 | The flood tests no longer required an ordered event of the attacker, or a rate-limited catch-up request. | Restored in 02f3d12 |
| db42780 | The campaign has no turnover on multi-hop or mesh radios, where a departure can disconnect the group. | The reason is valid, but nothing replaces that coverage. |
| 3b7746c | The old-disk test no longer covers a request without a nonce. | Accepted: that behavior was finding 1. |
| 8e0734d | In the key misuse tests, the muted attacker itself may be suspended. | Accepted: no promise covers its vote. |
| 42975cb | The P4 check counts the listeners of a one-way partition. | Accepted: voters who hear a payer can order its payment. |

9f4ed5c pools eight seeds in the test of the vote-splitting scheduler, with the same threshold, and is as strict.
