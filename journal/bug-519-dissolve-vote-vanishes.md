# Bug 519: a restart dropped a vote to dissolve

Found by the wallet tester, a model. Four votes of five did not end the group, which then ended on three when the host's node stopped.

## Cause

Each checkpoint discarded the votes of accounts outside the roster, and a restart can suspend a member.

## Fix

From version 4 on, the vote stays while its account is open and active, and counts while it is in the roster. Counting absent members' votes
was rejected: they would meet the quorum of a smaller roster. An older group's rule cannot change, so the wallet tells the voter that its
vote lapsed. The form says that the quorum follows the roster.

## Tests

`notices.test.js`, and the ledger's `vote_to_dissolve_counts_again_after_a_suspension_from_version_4_on`.
