# Bug 524: a vote to dissolve was rejected after an outage

Found by the core tester, a model. A vote cast out of range ended as `not_host`.

## Cause

Its nonce precedes the `Resume`, so it executes while its account is suspended.

## Fix

From version 4 on, any open account but a customer's can vote, and the vote counts once it is in the roster. An older group's log cannot
change: its ledger still rejects the entry. The node keeps the submission pending, and signs it again once the account is in the roster. The history shows both entries.

## Tests

`an_outage_only_delays_a_vote_to_dissolve_as_in_version_4`, and the ledger's `vote_to_dissolve_counts_again_after_a_suspension_from_version_4_on`.
