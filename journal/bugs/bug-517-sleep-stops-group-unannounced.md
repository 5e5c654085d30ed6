# Bug 517: a sleep stopped the group with no warning

Found by the wallet tester, a model. The second of four members to sleep read "can still be paid", and the first was listed as voting.

## Cause

The wallet compared the roster's size with the quorum. `min_voters` keeps sleepers in the roster, and the API did not mark them.

## Fix

`MemberView.is_asleep` reports the ordered notice, and the wallet counts the voters that are present. `missing_voters` alone was not enough:
it lags, and is empty while the radio is off.

## Tests

`notices.test.js`.
