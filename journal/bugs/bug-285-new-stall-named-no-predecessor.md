# Bug 285: after a handover or a move, a new stall named no predecessor

- **Found by** the operator tester, a model.
- **Symptom.** The till left, and the staff device that had taken its vote ran `stall open`. Or the till deleted its stall, and its data directory moved. Without
  the first statement, `settle` then paid 5.00 of 45.00 with status 0, and `reissue` issued 50.00 of a remainder of 10.00.
- **Cause.** `open_stall` neither returned nor named a running stall of another founder. The records of stalls were only in the state directory.
- **Fix.** `open` and `reopen` share `continue_stall_chain`: return the running stall that satisfies the request, or else name the vendor's latest one, whatever
  its state. Both directories hold the records. These now have the creation time, so a deleted stall no longer outranks a later one of another branch.
- **Tests.** The seeded sequences of `huddle-node/tests/node/stall_chain.rs` now include takeovers, moves and blocks, and restore the records too.
- **Cost.** A second small file per stall. Naming another till's running stall caused bugs [294](bug-294-commands-selected-the-second-counter.md) and
  [295](bug-295-no-stall-named-the-tills-own.md), so `open` no longer does that.
- **Limit.** That of [bug 267](bug-267-restored-empty-stall-unlinked-its-successor.md): a stall names one predecessor. Among several branches, the founders' clocks choose it. A device with only the key, or
  with a backup from before a stall and no state directory, has no record of that stall.

## Staff without a vote whose till is lost

- **Symptom.** `stall open` opened a second counter that did not name the lost till's stall.
- **Fix.** It first waits up to 3 s for that stall to answer, and otherwise fails and advises `stall reopen`. It does not name a silent stall by itself: the
  till may only be out of range, which would bring back bug 294.
- **Test.** `staff_of_a_lost_till_open_no_stall_that_omits_it`.
- **Cost.** Staff open a second counter only in range of the first, and that adds a barrier entry to its log.
- **Limit.** The check was skipped if the device had a branch of its own, because `reopen` would have left that one unnamed.

## Regression: former staff that buy as customers

- **Found by** the tester of the stall fixes, a model. It was in no release.
- **Symptom.** Staff left, bought at the stall, and went out of range. `stall open` failed for lack of a quorum, and `stall reopen` for lack of the staff role.
- **Cause.** The check for a lost till took the customer for staff without a vote.
- **Fix.** That of the regression of bug 705: such a stall has ended on the device.
- **Test.** `former_staff_that_is_a_customer_opens_a_new_stall_without_the_till`.

## Closed in 0.5.0

- **Fix.** Each statement names every stall that its device knows, so no choice of a predecessor hides one. Settlement expects the union. The ranking and
  the wait for a silent till are gone. See [known stalls](../known-stalls.md).
- **Tests.** `new_stall_names_both_an_own_stall_and_that_of_a_lost_till`, `new_stall_names_two_lost_stalls_that_do_not_name_each_other_after_a_move`,
  `every_stall_in_the_union_of_the_known_stalls_is_expected`, and the seeded sequences of `stall_chain.rs`.
