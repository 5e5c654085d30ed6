# Bug 405: a joiner that vanished stalled an idle group

Found by the membership tester and the history tester, both models. One of four voters stopped while the group was idle. A joiner was admitted and vanished, which left three of five.

## Cause

Silence is counted in blocks, so a voter that departed in an idle period still counted as live when the addition was sized.

## Fix

In version 4 only voters heard since the request count. That costs two blocks per batch of joiners.

Still open: older groups keep their rule, and a roster of one or two still depends on the joiners that it adds.

## Tests

`roster_changes.rs` in huddle-ledger, with an expected failure for each open case.
