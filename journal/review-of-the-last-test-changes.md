# Review of the last test changes

A model that wrote none of them compared each changed test, test helper and oracle in `b540109c..73f30453` with its versions at `b540109c` and `07d463de`.
The review was by reading, except for the three CLI tests under [New tests](#new-tests). No CI script, scenario file or seeded bug changed, and no passing test became an expected failure.

## Existing tests

| Test or oracle | Verdict | Reason |
| --- | --- | --- |
| `backfill.rs` (bug 120) | Weaker, repaired | Any two of eight seeds could keep the ratio that seed 2 had to keep. `73f30453` requires it of seed 2 again. The bound of a tenth covers eight seeds instead of two. |
| `adaptation.rs` (bug 1591) | Weaker, repaired | Seed 1 could take 19 s instead of 5 s. `73f30453` gives it 4 s, beside 39 further seeds. |
| Oracle `late_marks` (bug 3428) | Changed to pass three seeds; accepted | The oracle was wrong. It now follows the deadline that the customer signs: from the call that stored the purchase, and by the wall clock after a restart. That moves a deadline in both directions, and exempts no sale. It also checks sales that backfill brings late, and its timely margin is at most 4.25 s instead of 5.25 s. The protocol page now states the rule for a restart. |
| `restores.rs`, `lose_stores` | Workload changed; accepted | Each node loses two events instead of one, in the same 0.2 s. The rollback counter holds the last event, so one did not force the renewal that the tests assert. Seeds and limits are unchanged. |
| `customers.rs`, `hub.rs`: `find_first_seed` | As strict | The same ranges and conditions, and now the same seeds on every machine. |
| `flood.rs` (bug 1620) | Stricter | The expected failure matches only one to three late sleepers. |
| `benchmark_misses.rs` | As strict | The same seeds and limits. |
| Tests of bugs 3427 and 3580 | Stricter | They lost their marks, with the same limits. |
| Oracle `receipts`, `faults/storage.rs`, `store_facts.rs` | Stricter than at `b540109c` | One exemption is removed, and two are narrower. Those two [were added](oracle-exemptions.md) after `07d463de`. |
| Oracle `requests` | As strict | It has a second source for a stall's key. |
| `known_entries.rs`, `deletion.rs`, `exchange.rs`, the engine's `late_sales.rs` | Stricter | One exemption is removed, and assertions are added. |
| `crashes.rs`, `orders.rs`, `saved_files.rs`, `takings_model.rs`, the helpers of gossip and catch-up | As strict | New parameters, for which the old tests pass neutral values. |

## New tests

The new simulations use virtual time and fixed seeds, and no expected failure depends on the order of parallel tasks. These use real time, or have a loose limit:

| Test | Verdict | Reason |
| --- | --- | --- |
| Expected failure of bug 2501 | Depended on scheduling, repaired | It needed real sends under 4.8 ms apart. `73f30453` allows 48 ms. |
| Three CLI tests of bugs 3623, 3721 and 3820 | Accepted | Each passed 20 of 20 runs on 32 cores at a load average of about 120. |
| `relayed_customers.rs` | Accepted | It bounds percentiles, so a quarter of the payments may time out in three of its four tests. An expected failure for what remains of bug 3581 was added afterwards. |
