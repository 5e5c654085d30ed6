# Bug 3703: `lookup` on a restarted leaver gave `not_caught_up` for good

- **Found by** a tester, a model, as a lead.
- **Cause.** After a restart the node is not current, and in `left` its radio is off. The error is retryable, but no retry could succeed until a wake.
- **Fix.** A lookup that fails in `left` wakes the node, as a submission does. A retry in range of the group then gets its answer.
- **Wrong first fix** (bug 3800, found by a tester, a model). Each failed lookup woke the node, which restarted its attestation, so retries every 0.2 s never got an answer. It is now woken only while its radio is off.
- **Not chosen.** Answering `false` from the closed account is wrong if another device of the key has joined again.
- **Test.** `repeated_lookup_of_a_restarted_leaver_gets_an_answer`, which times out without the fix.
