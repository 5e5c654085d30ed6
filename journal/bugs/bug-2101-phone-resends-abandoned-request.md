# Bug 2101: the customer's phone sent an abandoned request to the returned till

- **Found by** the tester of suspected causes, a model, and the wallet tester.
- **Symptom.** The till died, the customer left and paid at the failover stall, and the returned till then charged the first request too.
- **Cause.** `Visit` and the engine resent every signed request until it had a result.
- **Fix.** A request that is left or has timed out is only polled, and sent once the stall's clock is past its deadline. A member does the same with a signed purchase once it pays elsewhere. See [interrupted orders](../interrupted-orders.md).
- **Test.** `request_that_the_till_never_received_lapses_after_its_retry_is_paid` and `member_does_not_send_its_signed_purchase_to_the_returned_till_after_it_has_paid_elsewhere` in `scenarios/orders.rs` of the device simulation.
- **Cost.** The value of such a request is held until its deadline, also if the till returns earlier.
