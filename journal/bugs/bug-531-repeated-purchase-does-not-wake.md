# Bug 531: `buy --id` with a pending id did not wake the node

- **Found by** the clients tester, a model. The purchase lapsed beside the till.
- **Cause.** The branch of `pay_stall` for a known id returned before the wake.
- **Fix.** It wakes the node if that submission is pending.
- **Test.** `repeating_a_pending_purchase_wakes_the_node`.
