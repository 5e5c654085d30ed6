# Bug 401: a revived customer cannot pay twice

Found by the storage, membership and stalls testers, all models. A customer that was archived while away paid once. Its next purchase stayed pending beside an idle till, and its history lacked the first.

**Cause.** The customer installed a checkpoint in which it was archived, which leaves the count of its records unknown. The journal then revived it, so nobody served the archived state that holds the count, and the history client asked for nothing.

**Fix.** The store derives the count from the active account, less its records in the journal. A block wakes the history client while records are missing.

**Test.** `customer_that_was_archived_while_away_pays_twice_and_has_its_history`.
