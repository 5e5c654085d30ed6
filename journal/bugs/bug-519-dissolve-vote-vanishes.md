# Bug 519: a restart dropped a vote to dissolve

Found by the wallet tester, a model. Four votes of five did not end the group, which then ended on three when the host's node stopped.

## Cause

Each checkpoint discarded the votes of accounts outside the roster, and a restart can suspend a member.

## Fix

From version 4 on, the vote stays while its account is open and active, and counts while it is in the roster. Counting absent members' votes
was rejected: they would meet the quorum of a smaller roster. The form says that the quorum follows the roster.

An older group's rule cannot change, so the node stores that it has voted and signs `Dissolve` again on its return. It forgets the vote when the account leaves or is archived,
and does not repeat it as a host, whose `Dissolve` would end the group alone. The wallet reports a vote that lapsed before the upgrade.

## Tests

`older_groups.rs` in huddle-engine, `notices.test.js`, and the ledger's `vote_to_dissolve_counts_again_after_a_suspension_from_version_4_on`.
