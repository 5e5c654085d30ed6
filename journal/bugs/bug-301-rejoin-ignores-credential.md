# Bug 301: a rejoin ignored its credential

Found by the proofs tester and the stalls tester, both models. Former staff who bought with a ticket could refund, invite, vote and dissolve. A customer who joined with a staff invite stayed a customer, and `join` reported success.

## Cause

`check_join` and `reopen_account` ignored the credential of a known key, a host stayed in `hosts` after leaving, and `join_group` returned an existing group unchanged.

## Fix

In version 4 a leave moves a host to `former_hosts`, which only verifies its invites, and each `Join` assigns the role of its credential. An invite that raises the role is verified
and consumed. A customer's store no longer yields the vendor's identity.

An older group's log cannot change. Its voters refuse to carry the ticket join of a former member, and that member's node says so. The cost is that former staff cannot buy at such a
stall until it is reopened. Letting them join and filtering their later entries was rejected: no snapshot says which credential an account last used.

A former host can still sign an invite, since invites outlive their host. Staff cannot be dismissed and hold the vendor's secret, so that gives them nothing that staying would not.

## Tests

`roles.rs` in the tests of huddle-ledger and huddle-cli, and `a_former_member_cannot_return_with_a_ticket`.
