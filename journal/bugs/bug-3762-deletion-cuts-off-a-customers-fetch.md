# Bug 3762: a till deleted its dissolved stall during a customer's fetch

- **Found by** the device simulation, on seed 520000292.
- **Symptom.** A customer with a ledger had the closing checkpoint, and was fetching the entry of its applied purchase. The only till deleted the stall
  23 ms later, so the purchase stayed pending for good.
- **Cause.** `delete` waits for the members' confirmations, and customers confirm nothing. Only the quota looked at running fetches.
- **Fix.** Staff of a dissolved stall wait until they have served no request for 4 s, for 15 s at most. `--discard-last-copy` does not wait.
- **Options not built.** The quota's rule of 32 s would exceed the client's timeout as a wait, and as a refusal would fail most deletions just after closing.
  Waiting for every open customer account would never end, because customers walk away.
- **Limit.** A customer that is out of range, or has sent no request yet, still misses its result. Its money is right at settlement. That is [bug 3763](bug-3763-absent-customer-misses-its-result-after-a-deletion.md).
- **Test.** `deletion_waits_for_a_customer_that_is_fetching_its_result` in `scenarios/deletions.rs` of the device simulation.
