# Bug 249: `pay NAME` on a stale node paid a lost phone's account

- **Found by** the clients tester, a model. Ben joined with a new key while Cy slept. Right after `wake --no-wait`, Cy paid the old Ben.
- **Cause.** A command waited for a barrier only if no member had the name.
- **Fix.** On a node that is joining, catching up or resuming, a command waits for one barrier before it resolves a name.
  It retries for up to 10 s while the node hears a quorum.
- **Dropped.** A barrier in every phase. Without a quorum it delayed the storing of each payment by 3 s, also with `--no-wait` or a shorter `--timeout`.
- **Cost.** One round of ordering for such a command, and up to about 12 s if the node is out of range. `@id` and keys do not wait.
- **Limit.** A node that sleeps, hears no quorum or has not yet noticed an outage resolves the name among the members that it knows. A refusal there would break the
  promise that a payment out of range stays pending.
- **Test.** `a_name_is_ambiguous_right_after_a_wake_if_a_namesake_has_joined`.
- **Second fix, in version 5.** The entry carries the name as a condition, and the ledger rejects it if the name is ambiguous at execution
  ([design](../entry-intent.md)). The barrier, its cost and its limit are gone. Tests: `sleeping_node_does_not_pay_a_name_that_has_become_ambiguous`,
  `every_command_by_name_is_rejected_if_a_namesake_joined_while_its_node_slept`, `request_by_name_is_rejected_exactly_if_a_namesake_joined_unseen`.
