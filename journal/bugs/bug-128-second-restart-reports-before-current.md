# Bug 128: a second restart reported entries before the node was current

- **Found by** the core tester, a model.
- **Symptom.** A node restarted twice next to a stale member showed a balance of 100. It had stored 0, and 1,100 was final.
- **Cause.** A restart reported the whole store, which also holds what the node has fetched while it was not current.
- **Fix.** A commit that stores unreported entries also stores the reported state, and a restart continues from that. The commit that
  reports them deletes it. A length alone would not do, since an installed checkpoint replaces the state at that length.
- **Limit.** A node that had no statement, such as one on an empty store, builds it from the whole store after a restart. Otherwise a
  group that has stopped for good could not settle from that node.
- **Cost.** One more row per return, with the members and, outside stalls, the statement.
- **Test.** `repeated_restarts_next_to_a_stale_member_keep_the_reported_prefix`.
