# Bug 225: a split omits new and archived members

Found by the clients tester, a model. `split 100` among five asked for 25.00 each, after a restart or while one member was archived.

**Cause.** The command line expanded "every open account" from the node's `members`, however old. The list was also part of the request's tag, so a repeated id could execute twice.

**Fix.** The request `split_among_all` names nobody. The engine expands it, with the archive, after an own event or entry that is newer than the request is ordered. It also recognizes the listed form that release 0.2 stored or executed under the same id. An empty `participants` was not given this meaning, because a client's mistake would then charge everybody.

**Test.** `split_among_all_right_after_a_wake_does_not_omit_a_newcomer`, `split_among_all_includes_archived_accounts_and_joins_that_its_node_missed`, `split_among_all_is_not_repeated_after_a_join_and_a_lost_store`.

**Cost.** Such a split takes one more round of ordering.
