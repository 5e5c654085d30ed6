# Bug 527: a conflicting split id is reported as final

- **Found by** a reviewing tester, a model. A split among all under the id of a split among two gets that one's result.
- **Cause.** Every list with equal weights passes for the form in which release 0.2 submitted a split among all.
- **Fix.** In a version-4 group, a list that omits an open account is another request.
- **Test.** `split_among_all_conflicts_with_the_id_of_a_split_among_some`.
