# Bug 503: commands answered from another group

Found by the clients tester, a model. With the active group's store damaged, `balance` showed a dissolved group's.

## Cause

Stores that did not open were no candidates for the default.

## Fix

While one exists there is no default. A name still selects a group, except a vendor's stall, which the unopened store may replace.

## Tests

`no_group_is_the_default_while_a_store_does_not_open`.
