# Pending requests without a quorum

## Problem

Only a signed entry reaches other phones, and the provisional view skipped whatever it could not prepare. So one request that waited hid all later ones (bugs 2302, 2303),
valid requests were in no view (2312 to 2314), and a dissolution overtook entries that its sender showed (2301).

The invariant is now that each acknowledged request has a final entry, is counted, or has a row with its reason. The rows come from the list of submissions, not from
the cases that the planner reports, so a new reason to wait cannot hide one.

## Dissolution

| Option | Result |
| --- | --- |
| Put the held runs ahead of the `Dissolve` in its event | A signed `Dissolve` cannot wait for runs that arrive later, nor for the sender's own links. |
| Wait only during a stall | An idle group looks healthy for 8 s per voter after it has lost its quorum. |
| **Wait for a barrier and an empty pool** | One more ordering. A vendor's stall holds no runs, and does not wait. |

## A split among all during a pending join

| Option | Result |
| --- | --- |
| Sign it for the final members, on the condition that they are all | The join is ordered first, so the split is rejected, with its author gone. |
| The same without the condition | A newcomer who stands there bears no share, whenever a phone is away for two seconds. |
| Wait | Right amounts, but no other phone holds the expense. |
| **Sign it with the newcomer's next id, on the condition that the id has that name** | The same shares as with a quorum. With two newcomers the ids depend on the order, so it waits. |
