# Bug 604: tests used ports that they had released

- **Found by** the convergence tester, a model.
- **Symptom.** None was seen: it was found by reading. Another process could have taken the port.
- **Cause.** Three test files bound a port, released it and passed it on, and `.ci/mobile` drew a random one.
- **Fix.** Each holds the port on 127.0.0.1 for the whole test, and binds it on another address. The site tests keep
  their wall-clock schedule, because `shard --start-at` and the scenario's durations are the interface that they test.
- **Test.** The changed tests, with the same assertions.

## Tests that depend on the wall clock

A model ran the real-process tests of `huddle-cli` and `huddle-bench` five times on a loaded machine, with two random processes at a time paused for up to 3 s. Six of 760 failed.
Two browser tests had [failed that way](bug-606-closed-dialog-stayed-in-the-page.md) before.

| Test | Cause | Change |
| --- | --- | --- |
| "a ticket that its replacement blocks counts for nothing" | After a barrier's 3 s the wallet leaves the refusal to the node, which gave it. An outage of 4.5 s reproduces that. | `retryBarrierTimeouts`, also in two similar tests. 20 of 20 runs pass. |
| "a vote to dissolve outlasts its member's restart and suspension" | `sleep` gives up after 5 s. Also, a fourth vote is refused once a suspension for silence has lowered the quorum to 3. | `sleep` is repeated until the voter is suspended, also in four similar tests. The last vote may fail only at a quorum of 3. 40 of 40 pass. |
| `saved_statement_is_replaced_only_by_a_later_one_of_its_group` | A paused emulator delivered the dissolution to the restored node, which wrote the identical file. | That node gets a new emulator. 20 of 20 pass. |
| `an_id_of_a_lost_store_does_not_pay_in_the_next_default_group` | The first group was still closing, so `invite` required `--group`. | It waits for the close. 20 of 20 pass. |
| `invalid_payments_are_refused_and_change_nothing` | After a barrier's timeout the payment is stored, and fails for the same reason. | `expect_error` repeats such a command. 20 of 20 pass. |
| `a_name_is_ambiguous_right_after_a_wake_if_a_namesake_has_joined` | **The product was wrong** (bug 713): after a longer sleep the command skipped its barrier. Separately, a node that hears no quorum for 3 s is out of range (bug 249). | With the second case repeated, 6 of 20 runs failed without the fix of bug 713, and 0 of 24 with it. The [review](../review-of-changed-tests.md) removed the repetition, so that case fails the test. |
| `valid_flood::is_tolerated_by_processes` | The run counted no ordered event of the attacker. | None: the review removed a repetition of such runs. |
| `reads_tilted_and_inverted_photos_of_an_invite` | By reading: decoding stops after 2 s. | A failed scan that took that long is repeated. |

**Still open.** The site tests, the attacks on processes and `run_survives_disk_faults_and_measures_its_processes` follow a fixed schedule, and two tests of the emulator bound the fastest of
several trials. Apart from the attack above, none failed in five runs. The emulator's tests have no child process, and ran without pauses. Other tests can meet the node's timeouts too.

## Tests that were run without their fix

Each fix of bugs 263 and 266, 269, 463, 552, 559, 560, 561, 564 and 573, and that of the vector clocks in bug 427, was disabled in turn, some in several parts. For bugs 263 and 266 the
check was disabled; the old clock arithmetic was not restored. A test failed in 17 of 18 cases. The exception was the wait after a restore in
[bug 552](bug-552-split-id-conflict-during-backfill.md), which now has a test.

`stall_with_a_quorum_is_reported_as_open_immediately_after_a_wake` met the 3 s timeout of its barrier once, at a load average of about 60. It then passed 120 of 120 runs, and is unchanged.
