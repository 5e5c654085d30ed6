# Bug 402: a large archived account is never revived

Found by the stalls, membership and history testers, all models. After about 25 visits or 9 tickets, an archived customer could not buy. A refund to it stayed pending, and so did the till's `dissolve`.

**Cause.** `Item::Revive` holds the whole account and exceeded a payload's 2,048 bytes, so the voter dropped it.

**Fix.** A voter orders a large account in parts: see [revival-in-parts.md](../revival-in-parts.md). Later requests pass one that waits.

**Test.** `account_that_exceeds_a_payload_is_revived_for_refunds_and_purchases`, `every_archived_account_can_be_revived_whatever_its_size`.

**Cost.** A revival takes about one event per 1,900 bytes. From version 4 on, an account above 16 KiB stays in the snapshot.
