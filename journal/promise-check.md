# Independent promise check

The fault tests in `huddle-bench` were written by the product's authors, and use its types and its client. A
misunderstanding that both share would pass them. So a model that wrote none of the product listed the promises, and
checked them from outside with its own client and checker: `audit/`, in Python with only the standard library.

## Promises

| Source | Promise | Check in `audit/checker.py` or `audit/stall_checker.py` |
| --- | --- | --- |
| P1 | A final result is never reversed, and is the result of that request and no other. | `check_results` |
| P1, P4 | Nothing becomes final without a quorum of the roster at its position. | `check_quorums` |
| P2 | All members show one prefix: equal entries at equal positions, and equal roots at equal lengths. | `check_agreement` |
| P2, P6 | A restarted node is current only after it catches up, also from an old or empty disk. | `check_restarts` |
| P2, recovery | A restarted node is current only with every entry that any member had shown before the restart. | `check_freshness` |
| P1, storage | An upgrade keeps every final entry. | All checks, with `--old-binary` |
| storage | A store of another format version is refused. | Run once |
| P3 | The roster at each log length follows from the log's membership entries. | `check_rosters` |
| P5 | A key that forks is expelled, every member holds the proof, and it verifies offline. | `check_accusations`, `check_liveness` |
| P6 | No fault makes an honest node fork. | `check_accusations` |
| P6, recovery | The group recovers unaided, also when all nodes die during an epoch change. | `check_liveness` |
| cli, http-api | An acknowledged submission survives a kill, gets one result, and keeps it. | `check_durability` |
| cli, http-api | A repeated id never pays twice, and the same id with other content is refused. | `check_idempotency` |
| http-api, recovery | After a wipe or rollback, repeating a request under its id gives its earlier result. | `check_repetitions` |
| http-api, recovery | A `failed` submission never executes, nor one that a node with a full disk refused. | `check_idempotency` |
| http-api | A resumed stream delivers every entry once and in order. | `check_streams` |
| cli | `huddle pay` exits with 0 for applied, 3 for rejected and 4 for pending. | `check_exit_statuses` |
| storage | An intact disk reproduces every entry that it reported. | `check_restarts` |
| storage | A store whose last commits are missing from the write-ahead log opens, and counts as an old disk. | `check_liveness`, `check_accusations` |
| storage, embedding | A full disk recovers by itself. A key and an invite recover a corrupt or lost store. | `check_liveness` |
| catch-up | The own history omits nothing after a gap, and backfill restores the whole log. | `check_agreement`, `check_streams` |
| ledger | Balances follow from the log, and a transfer is rejected for funds exactly when they are lacking. | `check_money` |
| operator-guide | Dissolving under load ends every submission, and gives all members the same closing balances. | `check_durability`, `check_money` |
| operator-guide | Statements and receipts verify offline against the group id. | `check_liveness` |
| recovery | A request that was refused as `overloaded` never executes, and the group recovers from the overload. | `check_idempotency`, `check_liveness` |
| ledger, operator-guide | Of two purchases that are pending together, at most one is paid. | `check_second_attempts` |
| operator-guide | Any staff device can refund. Refunds go to the payer, and never sum to more than the sale. | `check_refunds` |
| operator-guide, settlement | The vendor is paid its sales less its refunds. The rest stays on each ticket, on the device and at settlement, also after a lapse. | `check_settlements` |
| README, operator-guide | With no file from the vendor, the customers' statements settle every purchase that they saw as final. | `check_settlements` |
| README, cli, http-api, operator-guide | The commands work as printed. A missing token, a foreign `Host` or `Origin`, an ambiguous amount, a repeated top-up, and a draw or refund above its limit are refused. | Run once, command by command |

Not checked here:

- That an answer waits for its sync (SIGKILL keeps the page cache), slow disks, `not_synced`, and the quota's compaction.
- Dishonest behavior other than a cloned key, so also a forged `History` answer and its fallback to `Slice`.
- One-way partitions, freshness after a wake, the loss of more stores than a quorum replaces, and a restored state directory.
- Passed slots, which no run has counted, even with 39 voters. That rule was only [reviewed](#reviews).
- Repeated ids of requests other than transfers and purchases, and archived accounts.
- A ticket that is exhausted, reissued or spent at two stalls, a reopened stall, and a dishonest vendor.
- More than 40 members, several groups on a channel, the UDP transports, meshes, the wallet page, the mobile bindings, and every figure for speed or size.

That a quorum signed each entry is not visible through the API; the check sees only that none is final without one in range.

## Method

Real `huddle node` processes talk through `huddle radio`. A UDP relay between them drops the deliveries that cross a
partition. Each node has two paying clients, a stream of each scope, and a client that polls status and balance.

- A payment carries its id as its memo. A quarter are instead equal transfers without a memo, and 2% exceed any balance.
- 5% of the calls use the command line. A call with no response is retried under its id. After 30% of the payments the client
  repeats an older id, in a tenth of those cases with another amount.
- A run injects faults from `audit/faults.py`, by default all in a seeded order. After each, all members must vote within 90 s.
- A full disk is `RLIMIT_FSIZE` 0, which the store handles like `ENOSPC`. A corrupt store has flipped bits or is truncated.
- Some disk faults repeat 300 of the node's ids during its recovery, and again after it.
- The founder dissolves the group under load, and one member restores a backup from before that. The checker then replays the founder's log and compares every answer with it.

`--hops` has the relay place the nodes on a line. The fault `overload_and_kill` adds 144 clients that do not wait for results.

`--staff` runs a stall with a vendor identity. Customers make purchases that lapse after 5 s, and buy again without waiting for a
quarter of them. Every staff device refunds over half of the newest sale. The operator settles twice: from the customers' statements
while all staff are killed, and from all statements after the dissolution.

### The checker can fail

`python3 -m audit mutate` falsifies a real record in 15 ways, and a stall's in 3, at least one per check. Each was detected.

Two bugs were also seeded into the real binary. With a quorum one too small, 89 payments became final without a quorum.
With a node that is current as soon as it restarts, 45 statuses were stale.

## Record

The runs up to seed 12 used the dev profile on 32 shared cores, at load averages of up to 240, so the recovery times are not benchmarks.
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

### After entry tags, batched commits and the new pacing

`python3 -m audit run DIRECTORY --binary target/release/huddle --seed SEED --members COUNT`, at load averages of 4 to 60.
"Repeated" counts the ids that had a final result both before and after the disk loss that erased them. "Disk" is a list of
wipes and rollbacks, with a few partitions. Seeds 101 to 107 ended without the last rollback. No request executed twice, and no
confirmation was false.

| Seed | Commit | Members | Radio | Faults | Submit calls | Final transfers | Repeated | Slowest recovery | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | 49d41ff | 7 | Default | 26 kinds | 21,343 | 12,331 | 129 | 3.8 s | Failed: 4, 7 |
| 102 | 49d41ff | 16 | Default | 26 kinds | 41,222 | 18,631 | 178 | 10.8 s | Passed |
| 103 | 49d41ff | 9 | Unicast | 26 kinds | 28,652 | 13,231 | 167 | 6.7 s | Passed |
| 104 | 49d41ff | 7 | Default | 15, disk | 14,442 | 8,545 | 156 | 2.9 s | Passed after the correction for 8 |
| 105 | 49d41ff | 8 | Unicast | 15, disk | 15,797 | 7,838 | 233 | 6.1 s | Passed |
| 106 | 49d41ff | 8 | 35% loss in bursts | 26 kinds | 31,399 | 14,954 | 108 | 12.3 s | Passed |
| 107 | 49d41ff | 10 | `shared_unicast` | 10 kinds | 9,014 | 4,755 | 10 | 46.4 s | Passed |
| 108 | 49d41ff | 5 | Default | 1 pause | 3,451 | 1,495 | 29 | 1.3 s | Passed |
| 109 | 49d41ff | 6 | Unicast | 1 pause | 1,868 | 299 | 12 | 0.0 s | Passed |
| 110 | 49d41ff | 10 | Default | 26 kinds | 34,873 | 15,834 | 259 | 7.1 s | Passed |
| 112 | 49d41ff | 5 | Default | 18, disk, `--rate 300` | 39,224 | 16,049 | 486 | 4.2 s | Failed: 7 |
| 111 | d6bf7fb | 13 | Unicast, 1,400 bytes | 11 kinds | 10,030 | 4,533 | 17 | 6.1 s | Passed |
| 113 | d6bf7fb | 5 | Default | `pause_minority wipe_and_leave` | 4,533 | 1,967 | 36 | 1.6 s | Failed: 7 |
| 114 | d6bf7fb | 7 | Default | 8 kinds | 6,864 | 3,083 | 30 | 3.0 s | Passed |
| 115 | d6bf7fb | 8 | Unicast | 8 kinds | 9,052 | 3,275 | 84 | 4.1 s | Failed: 7 |
| 116 | d6bf7fb | 12 | Default | 8 kinds | 10,885 | 4,288 | 58 | 3.4 s | Failed: 7 |
| 112 | b7f4195 | 5 | Default | 18, disk, `--rate 300` | 62,637 | 18,666 | 815 | 3.9 s | Passed |
| 113 | b7f4195 | 5 | Default | `pause_minority wipe_and_leave` | 4,015 | 1,904 | 29 | 1.6 s | Passed |
| 115 | b7f4195 | 8 | Unicast | 8 kinds | 7,277 | 2,825 | 37 | 4.0 s | Passed |
| 116 | b7f4195 | 12 | Default | 8 kinds | 11,694 | 4,584 | 57 | 3.5 s | Passed |
| 117 | b7f4195 | 10 | Default | 8 kinds | 9,464 | 3,790 | 55 | 3.6 s | Passed |
| 118 | b7f4195 | 8 | Unicast | 8 kinds | 13,543 | 4,830 | 117 | 5.3 s | Passed |
| 121 to 124 | b7f4195 | 7 | Default | 1 pause each, `--rate 200` | 16,679 | 6,077 | 94 | 2.2 s | Passed |

b7f4195 has the fix of finding 7. Its runs inject no full or corrupt disk and no cloned key, and do not repeat seed 101.

### After voter id replacement, passed slots and the unicast redesign

Release builds, at load averages of 9 to 111. Each run injects all 27 kinds of fault, and was checked with `check_freshness`.
No request executed twice, and no confirmation was false. The cloned key was expelled in every run but 208.

| Seed | Commit | Members | Radio | Submit calls | Final transfers | Repeated | Slowest recovery | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 201 | 741efef | 7 | Default | 31,036 | 12,850 | 234 | 9.4 s | Passed |
| 202 | 741efef | 9 | Unicast | 35,511 | 16,958 | 214 | 9.3 s | Passed |
| 207 | 19dc32d | 16 | Default | 40,473 | 20,009 | 89 | 13.5 s | Failed by a mistake of the check; the same record passes the corrected one |
| 208 | 19dc32d | 10 | `shared_unicast` | 46,759 | 22,700 | 88 | 26.0 s | Passed |
| 211 | 7530cf6 | 12 | Default | 37,028 | 17,357 | 184 | 6.7 s | Passed |
| 212 | 7530cf6 | 8 | Unicast | 29,675 | 14,254 | 148 | 5.2 s | Passed |

Two short runs of 7 members used the build of 4a41e24. Seed 205 upgraded it to 741efef, and failed: finding 10. Seed 206 ran five
kill faults on it and passed, so only a mutation has shown that `check_freshness` can fail.

Backfill comes closest to the 90 s timeout. The last member had the whole log 62 s after the dissolution at seed 201, and 79 s
after it at seed 208.

### After customers, the rollback counter and format version 3

A second model that wrote none of the product ran these, on release builds at load averages of about 10 to 30. Seeds 301 to 303 used
the unchanged tool. "Upgrade" forms the group on the release, 879a761. A stall's transfers include its refunds, and its unicast radio has
1,400 bytes. No request executed twice, no confirmation was false, and every settlement matched the log.

| Seed | Commit | Members | Radio | Faults | Submit calls | Final transfers | Repeated | Slowest recovery | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 301 | 791b2bf | 7 | Default | 27 kinds | 24,854 | 14,420 | 229 | 4.7 s | Passed |
| 302 | 791b2bf | 9 | Unicast | 27 kinds | 33,980 | 17,947 | 186 | 8.5 s | Passed |
| 303 | 791b2bf | 7 | Default | Upgrade, 27 kinds | 29,114 | 14,818 | 178 | 3.2 s | Failed by a mistake of the check; the same record passes the corrected one |
| 304 | 791b2bf | 10 | `shared_unicast` | 5 kinds | 7,898 | 4,607 | 4 | 25.8 s | Passed |
| 321 | 791b2bf | 16 | 3 hops | 27 kinds | 34,238 | 15,489 | 130 | 17.3 s | Passed |
| 331 | 791b2bf | 7 | 250 kbit/s | 2 overloads, 1 partition | 27,361 | 13,156 | 11 | 18.7 s | Passed; 5,341 answers were `overloaded` |
| 311 | 791b2bf | 4 staff, 7 customers | Default | 12 kinds | 4,519 | 1,415 | 0 | 1.9 s | Passed |
| 312 | 791b2bf | 2 staff, 5 customers | Default | 12 kinds | 4,863 | 1,141 | 0 | 1.8 s | Passed |
| 313 | 791b2bf | 4 staff, 10 customers | Default | 10, disk | 2,957 | 1,565 | 10 | 4.1 s | Failed: 14 |
| 314 | 791b2bf | 4 staff, 12 customers | 2 hops | 12 kinds | 5,323 | 905 | 0 | 7.4 s | Passed |
| 315 | 791b2bf | 4 staff, 12 customers | Unicast | 7, disk | 2,540 | 750 | 2 | 5.6 s | Failed: 15 |
| 313 | 795ed25 | 4 staff, 10 customers | Default | 10, disk | 2,927 | 1,589 | 73 | 3.3 s | Passed |
| 315 | 795ed25 | 4 staff, 12 customers | Unicast | 7, disk | 2,081 | 636 | 6 | 6.0 s | Passed, although the fix of 15 was incomplete |
| 341 | 795ed25 | 40 | Default | 6 kinds | 9,045 | 4,350 | 6 | 7.8 s | Passed; the last restart reset the count of passed slots |
| 305 | 18ed2e1 | 7 | Default | Upgrade, 6 kinds | 17,834 | 11,420 | 20 | 6.6 s | Passed |
| 315 | 18ed2e1 | 4 staff, 12 customers | Unicast | 7, disk | 2,532 | 816 | 5 | 4.1 s | Passed |
| 316 | 18ed2e1 | 4 staff, 12 customers | Unicast | 10, disk | 3,954 | 1,545 | 72 | | Passed |
| 342 | 18ed2e1 | 39 | Default | 4, disk | 3,785 | 1,556 | 7 | 2.4 s | Passed; no node counted a passed slot |

A fault that repeats ids includes its own recovery, which the table omits. The longest took 61.5 s, after a wipe at seed 304.

## Reviews

Findings 10 to 12 came from reading the code, and were then reproduced. The random faults reach none of them.

**Passed slots (f402b4c).** The review found no hole in safety or liveness. A vote depends only on an event's ancestry and the
block's state, and so not on the order of arrival. The fallback election passes no slot, so lemma 5 still holds. Three cases still
need the full election: the last slot, the first of two adjacent stopped voters, and fewer than 36 running voters.

**Freshness by the order (85d46d6).** The argument follows from theorem 1. Its exceptions were undocumented, and are now in the
recovery page: a roster of one, a closed account, a wake, and a rejected `Resume`. A node that restarted while it waited for a full
roster could not become current, which 9ece399 addresses.

## Findings

| | Finding | Outcome |
| --- | --- | --- |
| 1 | False confirmation. After a disk loss and a second restart, a new payment was reported as applied at the position of an equal older transfer, and was never paid. The engine matched requests without a nonce against missed entries by content. | Fixed in 3b7746c by deleting that rule. A restored backup that holds such a request now pays it again. |
| 2 | False confirmation without a second restart. A rolled-back node that had reached only an old checkpoint gave a new payment a nonce that an equal transfer had consumed. | Fixed: a request gets no nonce until its process has been current. The new simulator test loses 2 of 5 payments without the fix. The delay that this adds after a restart was not measured. That left out a node that is leaving or has no account, so [entry tags](submission-identity.md) replaced the rule. |
| 3 | On the unicast radio, a restart of all nodes with one rollback nearly stops ordering: at most 4 blocks in 90 s, with round-trip estimates of up to 134 s. With capped estimates it was 25 blocks in 78 s. | Not seen since the unicast rewrite: seeds 103, 105 and 111 recovered within 6.1 s. `shared_unicast` took 46 s. |
| 4 | A restarted node reported itself current while 9 entries behind the median of all members. The protocol promised only the median of the quorum that answered its challenge. At seed 101 it lagged by up to 16 entries for 0.5 s. | Fixed in 85d46d6, and not seen since. The check never had an allowance for it, and `check_freshness` now requires the maximum instead of the median. |
| 5 | Three pages said without condition that a repeated id never pays twice. After a wiped, corrupt or rolled-back store it does: 95 and 107 ids at seeds 1 and 2. | Fixed by entry tags. The runs above still permitted one more execution per disk loss that could have erased the id. |
| 6 | The operator's guide saved a statement into a directory that did not exist, so that command and `settle` failed. | Guide fixed. |
| 7 | A node that still lacks its history after a disk loss refuses a repeated id with the non-retryable `not_member` if it is leaving, or `dissolved`. The payment had been applied, so the client concludes wrongly that it was not. 96 answers at seeds 101, 112, 113, 115 and 116. | Fixed in f82198a: the answer is the retryable `not_caught_up`. |
| 8 | After a disk loss, an id that was `applied` is `pending` again until the node has fetched its history. A lost id with another request is accepted as new: 161 ids at seeds 101 to 113, each with an amount that the ledger rejected. | Intended. The HTTP API page now says both. |
| 9 | With the campaign generator of 5f53954, seed 25 at 11 members stalls, still after 600 s. Two members cheat and one disk is wiped. The quorum needs a voter that installed an old checkpoint, and then requests about 30 events without end. | [Fixed](dishonest-members.md). A test in `crates/huddle-bench/tests/bench/attacks.rs` runs the scenario; this check did not repeat it. |
| 10 | An upgrade reordered final entries. f402b4c changed the slot order but not the store's version, and a restart orders the journal again. At seed 205, 295 answers disagreed with the final log. In another run an id returned another member's transfer as its result. The stored fixture has only two members, and missed it. | aef0f4e raises the store and wire versions, and pins the ordering rules by a test. A version 1 store is refused, not migrated. |
| 11 | A node that restarted, accepted a transfer to an unknown payee and was told to leave was still `leaving` after 120 simulated seconds. It sent no `Resume`, so it never became current and could not fail the transfer. | Fixed in 19dc32d, with the reproduction as its test. |
| 12 | False confirmation, also at 4a41e24. A founder restored a backup from when it was the only voter, and confirmed a deposit at position 2 while the group of five had 22 entries. | At 7530cf6 it catches up first if the members are in range. Open out of range: it confirms the deposit, and was still on its own log 16 s after contact returned. The recovery page states this limit. |
| 13 | Two members refused a transfer with `unknown_account` up to 50 ms after the payee's `huddle join` had returned, at seed 207. A rolled-back node showed `dissolved` with its old length for 0.1 s, with `is_current` false, at seed 208. | Neither breaks a documented promise. |
| 14 | False failure, also at 167e1a3. A customer's store was wiped, and it repeated the id of an applied purchase before it had the ledger. The node assumed a first visit, and failed the purchase as `superseded` or `lapsed`, permanently. The customer would pay again. | Fixed in 2724f58. A reproduction with `huddle buy` out of range now gives `pending`, and then the earlier position. |
| 15 | False failure. After a rollback of a customer's store, a repeated id of an applied purchase failed as `already_paid`, with no position. | Fixed in 795ed25 and 18ed2e1. Seed 315 depends on timing and missed that the first was incomplete; the engine's test showed it. According to the fix's author, a customer out of range still cannot detect a rollback that includes its tickets, or that loses only a purchase without a draw. No run covers that. |

Findings 1, 2 and 5 have one cause: nothing in the log identified a submission. Only the equal transfers without a memo exposed findings 1 and 2.

### Mistakes of the check itself

- It expected a `deposit` entry in the recipient's own history. The recipient sees the `funded` entry that follows it.
- It did not count a rollback against an id that was acknowledged before the backup, although a wipe in between had erased it.
- It reported a cloned key's transfers as unrequested, at seeds 3, 4 and 5, because it ignores a dishonest node's calls.
- In a trial run the paused nodes, and only those, died without a log line at the moment when the launching shell exited.
  That run was discarded. The cause was not confirmed.
- At seed 104 it held a rolled-back disk to the promise for an intact one, because the backup had the submission, though not its
  result. It now permits `pending` from such a rollback until the node reports the result again, and no other change.

These corrections to the checker had no second reviewer.

At seed 207 it recorded a killed process's last status 7 ms after the wipe of its disk, and held the empty disk to that length.
It now resets the length when the new process starts. A second model reviewed that change, and found it as strict.

At seed 303 it reported 4,972 entries that the release had streamed, which lack the new fields `order_number` and `refunded_amount` and
differ in nothing else. It now treats an absent `order_number` as null, and ignores `refunded_amount`, which grows with each refund.
For stalls it counts a transfer's draw toward its funds, and requires only the own history of a customer. These changes had no second reviewer.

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
| 225af89 | The generator draws `sync_ms` before the load, faults and attacks, so each fixed seed of `tests/campaign.rs` is another scenario. | The former scenarios of 24 to 80 members pass. One of the 49 smaller ones fails: finding 9. |
| 10a2435 | The crowd on a shared unicast channel gets 300 s instead of 180 s to form, and 120 s instead of 60 s to drain. | Restored in f82198a |

9f4ed5c pools eight seeds in the test of the vote-splitting scheduler, with the same threshold, and is as strict.

These later changes are as strict:

| Commit | Change | Reason |
| --- | --- | --- |
| 231dc04, 124d95a | `a_returning_member_continues_from_anchors_and_overheard_frames` sets `set_catching_up(true)`. | No assertion, limit or seed changed. Gossip used to infer that state, and now the engine sets it. Without the call the test fails at its precondition `is_behind`. It no longer shows that anything sets the state. |
| b8394f0 | The slow-disk payer may take 8 s instead of 4 s. | A sync takes twice as long, in twice as large a group. The former test also passes. |
| 77ff223 | The old-disk test adds six runs with a leaving node, and the audit no longer permits a second payment after a disk loss. | Both are stricter. |
| 225af89, 10a2435 | The campaign has turnover on all radios again, and runs its large scenarios in CI. | This restores the coverage that db42780 removed. |
| 1e985ae | The audit's relay splits the emulator's bundles. | It matches the emulator's format, and raises an error on another version. Frames are filtered before they are due, which can cause a false alarm but hide no violation. |
| 66553e8 | The test of a lost event that only an absent voter holds has four other schedules instead of one. | The former schedule also passes. |

aef0f4e no longer opens the fixture of format version 1, because of finding 10. f678597 retimes a new departure test, and 7530cf6
changes the scenario of the seeded bug `send_before_sync`. The former versions of those two were not run again.

### From 167e1a3 to 18ed2e1

No test was deleted without a replacement. These limits or workloads changed. The former versions were not run again.

| Commit | Test | Change | Assessment |
| --- | --- | --- | --- |
| 14d1ebb | `requests_of_all_members_take_a_bounded_part_of_a_shared_unicast_channel` | Without gossip, requests may take 72% of the airtime instead of 20%, at twice the offered load. | Less strict. The former load would meet the new limit with no pacing. The bound of 20% now applies only during gossip. |
| 8323263 | `groups_share_the_channel_by_their_size` | The airtime must be 72% to 78% instead of 64% to 70%. | A higher target, with the same width and the same fairness bound. |
| 31b26a7 | `migration_creates_the_counter_that_detects_a_restore_of_the_old_store` | The restored store lacks two transfers instead of one. | An easier workload. The counter repairs a loss of one event, but this test no longer covers that after a migration. |
| cc54e2f | `a_flood_of_requests_gets_bounded_service` | The flood starts 16 events before the newest, not at the first. | As strict: both limits remain, including over 100 served events. |
| e01df48 | `frames_reveal_no_key_to_an_outsider` | Two formations supply the 50 frames instead of one. | As strict. |
| 288bd5f, 962152c | The unit tests of the carry window and of the silence report | They assert the new window and the shorter timeout. | Both still assert exact values. |

## Signature verification

`verification.rs` in `huddle-types` was read against `ed25519-zebra` 5.0.1 and `curve25519-dalek` 5.1.1. The review found no input with
different verdicts. Both hash the original encodings, decompress alike, require a canonical `s`, and multiply the residual by the cofactor.
The split `k = low + 2^128 * high` holds over the integers and `2^128` is below the group order, so it is exact for keys with torsion too.
The serial and vector backends scan 130 digits, which covers the carry of a 128-bit scalar. The cache is keyed by the key's encoding.
