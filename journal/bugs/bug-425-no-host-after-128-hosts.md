# Bug 425: after 128 hosts had left, nobody was appointed

Found by the membership tester, a model. When the last host left, no remaining member could invite.

## Cause

Hosts that had left counted toward the limit of 128.

## Fix

In version 4 they move to `former_hosts`. That list keeps the latest 128, so an unused invite expires once 128 further hosts have left. Older groups keep their rule.
No node can help there: only a host appoints, and the ledger refuses that at the limit too. Such a group still pays, and a quorum can dissolve it.

## Tests

`a_successor_is_appointed_after_any_number_of_hosts_have_left`.
`a_version_3_group_appoints_a_successor_after_any_number_of_hosts_have_left` is expected to fail.

## Closed in 0.5.0

Older groups are [archives](../archives.md) and execute nothing new, so the workarounds and expected failures above are gone.
See `a_successor_is_appointed_after_any_number_of_hosts_have_left_from_version_4_on`.
