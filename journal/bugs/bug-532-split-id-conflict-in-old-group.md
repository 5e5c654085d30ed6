# Bug 532: bug 527 remained in groups that 0.2.0 founded

- **Found by** the clients tester, a model. A split among all under the id of a split among two was reported as final.
- **Cause.** The fix of bug 527 told by the group's version whether release 0.2 may have listed the split.
- **Fix.** The node also marks each listed split that it receives, and such a split is never release 0.2's.
- **Limit.** The mark is lost with the store. In such a group the repetition then gets the earlier split's result.
- **Test.** `split_among_all_conflicts_with_the_id_of_a_new_split_among_some`.
- **Still open.** `split_among_all_does_not_get_the_result_of_a_split_among_some_after_a_restore` shows the limit, and is expected to fail.

## Closed in 0.5.0

Older groups are [archives](../archives.md) and execute nothing new, so the workarounds and expected failures above are gone.
See `split_among_all_does_not_get_the_result_of_a_split_among_some_after_a_restore`.
