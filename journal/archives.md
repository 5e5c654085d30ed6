# Older groups are read-only archives

## Problem

A group keeps the ledger rules of its version, because a restart and a verifier execute its events again. Up to 0.4.1 older groups also kept running, so each
defect of an old rule needed a workaround in the engine: a leave that postponed itself, a vote that was signed again, an equivalence of two kinds of split, a clock
that was ignored. Nine bugs (227, 280, 309, 406, 421, 425, 452, 532, 706) and a half each of 103 and 210 had no complete workaround.

## Options

| Option | Finding |
| --- | --- |
| Keep the workarounds | Each had a remainder with an expected-failure test. |
| Change the rules inside a running group, by an ordered entry | Not built. The old rules stay in the running engine until every member has upgraded, and 0.4.1 cannot decode that entry. |
| Convert old logs | Impossible: it invalidates their signatures. |
| Archives, with a frozen copy of the ledger in `legacy/` | Not built. About 2,000 lines would exist twice, and both copies would share types that keep changing, so the copy alone would guard nothing. |
| Archives, with the ledger's version gates and a pinned replay (chosen) | The first change removed 348 lines and added 75. The ledger keeps about 50 gates. |

The cost: a group that is running at the upgrade stops, an archived stall cannot refund, and the value of a signed, unanswered purchase waits for settlement.
The promise that a group of 0.1.0 keeps ordering is withdrawn.

## Details

- **One phase.** A group that had been left or dissolved is `archived` too, so that no code that wakes, serves or hands over can run for it.
- **Current if dissolved.** The first version was never current. It then printed "the group may have later entries" for a closed log, which is false.
- **No withheld entries.** A returning node hides what it has fetched until it is current. An archive never gets there, so it shows its whole store. Those entries are final.
- **No counter.** An archive signs no event, so it reads neither its signer nor its counter, and their formats are free to change. It therefore does not redo a last commit
  that was damaged after a crash, which 0.4.1 did from the counter. That store is a shorter prefix, like a backup.
- **Final errors.** The outputs of 0.4.1 showed 'retry later' for a customer's gaps and for a join that was never answered. An archive fetches nothing, so the node maps
  those to a `log_unavailable` that is not retryable.
- **Events of version 5.** The ledger rejected a `Void` in an older group and consumed its nonce, where 0.4.1 cannot decode the event. A statement's tail now refuses such
  events. The match is exhaustive, and the compiler caught the next new item, `ListStall`, within minutes.
- **Pending purchases.** One in an archive can never resolve, and `leave` is refused. So it does not give `purchase_pending` at the vendor's next stall. Its id is still refused there.

## Evidence

**Golden outputs.** Release 0.4.1 ran each read command on each device of four fixtures, one per format and one with vendor stalls. The outputs of this release differ in the fields that
`VARIABLE_FIELDS` in `golden.rs` lists, in the errors above, and in added fields. No entry, amount, submission or ticket differs.

**Pinned replay.** 327 histories with 49,733 inputs: the ledger tests of 0.4.1, 16 random histories and 6 edge cases, each under versions 2, 3 and 4. The fixture stores the inputs,
and the results that 0.4.1 computed. To test the test, each version gate was inverted in turn:

| Fixture | Gates whose inversion the test detects |
| --- | --- |
| Ledger tests up to 60 kB each, and random histories | 38 of 57 |
| With larger histories, the edge cases, and an audit of each snapshot | 48 of 57 |

The guess that the existing tests reach every gate was wrong: they missed, for example, the periodic checkpoint of a large roster and the refund by a former till. Of the nine that
remain, four guard operations or items of version 5, which no old history holds. Two were predicates for running groups, and are deleted. One decides only whether a running group wants more blocks.
Two convert a record's time, and differ only for a creation time with milliseconds or a clock behind it. The scripted groups have neither, and the fixtures of real nodes have the first.

The scripted histories elect nothing. The ordering rules are covered by the fixtures' journals, and by `version_2_events_replay_from_genesis_to_the_same_log`.

**Upgrade under load.** Groups of 2 and 4 processes of 0.4.1 paid through four pauses, and were killed together. In 4 runs, the archives had all 1,926 acknowledged submissions, and the 1,885 that had been
reported as applied at the same positions. `settle` accepted each run's statements.

## Tests whose expectation changed

| Test | Change |
| --- | --- |
| `older_groups.rs`, `older_stalls.rs` and the version-3 cases of `roster.rs` | The same faults on version 5, in `departures.rs`, `till_faults.rs` and `roster.rs`. The expected failures pass. |
| Simultaneous leaves with an absent voter | The ledger retains one leaver, where the node postponed both. The test requires ordering to continue, and both to leave later. |
| A vote to dissolve, then an appointment | The ledger keeps the vote, where version 3 dropped it. It must not dissolve the group. |
| Refusals that only older groups had: a former member's ticket, a till's or payee's leave, a block or returned value in version 2 | Deleted with the refusals |
| Continuing from the fixtures, and confirming a store of format 2 | Replaced by tests that archives open whole, refuse changes and send nothing, and that tickets pay at new stalls |
| The audit's `--old-binary` | Deleted. Its fault sequence is the optional fault `skip_turns_and_kill_all`. |
