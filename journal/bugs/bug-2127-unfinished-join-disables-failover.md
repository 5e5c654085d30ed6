# Bug 2127: an unfinished join disabled failover

- **Found by** the stall tester, a model.
- **Symptom.** The first standby was lost before it had answered the second one's join. The second then opened no stall.
- **Cause.** A joiner had no rank, so it never judged that till, and kept selecting its stall.
- **Fix.** A joiner watches a failover stall with the last rank, and probes its till when customers wait.
- **Wrong guess.** The watch alone did nothing: a joiner cannot create the stall's code, so no customer ever sent that stall a `Hello`.
- **Test.** `standby_whose_join_of_a_failover_stall_is_never_answered_opens_its_own`.
