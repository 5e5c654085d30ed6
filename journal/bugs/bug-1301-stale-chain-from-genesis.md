# Bug 1301: newcomers refused an honest server's chain from genesis

- **Found by** a trace of `queue`, whose honest members counted 24 rejected answers.
- **Symptom.** A newcomer's query for the chain from genesis fails, and it presumes a forger. It reports nothing until another server answers.
- **Cause.** A server caches an answer by its query, and each use renews the entry. The query was the same for all, so a stream of newcomers kept a chain that ended at a long-past roster.
- **Fix.** The query holds the requester's epoch.
- **Test.** `later_newcomer_gets_no_chain_from_genesis_that_was_pinned_for_an_earlier_roster`.
