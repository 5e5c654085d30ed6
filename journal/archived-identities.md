# A parties-only receipt showed an archived party's whole account

Found by a developer, a model, in a run of the money tests with the archive's thresholds at their minimum. `receipt --parties-only` promises no balance,
but showed the balance and tickets of a party that was archived.

**Cause.** A segment's leaf was the hash of the whole account, so only the whole account could prove its key and name.

**Fix.** From version 4 on, the leaf is the hash of the identity and of the account's hash. The certified roots of an older group cannot change, so its
receipts still show such an account. Refusing them would leave an archived customer with only the full receipt, which shows every balance.

**Test.** `receipt_of_an_archived_party_verifies_in_each_version_and_shows_no_balance_in_version_4`.
