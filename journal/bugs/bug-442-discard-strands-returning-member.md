# Bug 442: after a discard, a returning member's payment stayed pending

- **Found by** the core tester, a model.
- **Symptom.** Dee returned to a dissolved group's last member, who was a party to each of her payments, and never got them.
- **Cause.** A history page ended at the first record that the server had discarded.
- **Fix.** Such a server answers with the records that it kept. The client verifies them against its hash chain, as before.
- **Limit.** If the server lacks one of them, or the client has restarted and needs Merkle proofs, it waits for a member that holds the log.
- **Test.** `member_that_discarded_the_log_serves_its_payments_with_a_returning_member`.
