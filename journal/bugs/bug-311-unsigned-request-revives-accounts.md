# Bug 311: unsigned and replayed requests revive accounts

Found by the leads tester, a model. Carry requests with a signature of zeros, or replayed ones, revived every archived customer.

**Cause.** The voter revived a run's sender before any check. It also carried a bare `Item::Revive` from anybody.

**Fix.** A run must verify against the archived account and hold its next nonce. Other revivals need a `PrerequisiteRequest` that an account signed with its ledger's height; it revives no account that was active since that height.

**Test.** `only_a_signed_request_that_is_not_a_replay_revives_an_account`.
