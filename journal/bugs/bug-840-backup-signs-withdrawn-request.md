# Bug 840: a backup executed a request that was withdrawn after it was signed

- **Found by** a developer, a model, from reading the code, before any release with withdrawals. Release 0.4.1 has the same code path for failures; that was not run.
- **Symptom.** A signed transfer lost its nonce to another store's `Leave`, and was withdrawn. After a rejoin, a backup that held it gave it a new nonce, and it applied.
- **Cause.** A restored store refused only its unsigned requests and its purchases, and the withdrawn tags were consulted only for new submissions.
- **Fix.** A restored store also checks each request in its outbox against those tags.
- **Test.** `backup_does_not_sign_a_payment_again_that_was_withdrawn_after_it_was_signed`.
