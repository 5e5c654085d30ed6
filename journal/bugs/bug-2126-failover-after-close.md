# Bug 2126: a standby sold after the close, once it had deleted the stall or was restored

- **Found by** the storage tester, a model.
- **Symptom.** It opened another failover stall unasked, and took 12.00 that no saved statement held.
- **Cause.** Only a running engine knew of a close.
- **Fix.** The device store records that the device has left a stall, or has seen it dissolve. A recorded dissolution also prevails over a restored store.
- **Limit.** Release 0.5.0 recorded no end, so a stall that it has deleted looks like one that a restore has removed.
- **Test.** `standby_that_has_seen_the_close_of_a_failover_stall_opens_no_other` and `standby_that_is_restored_from_before_the_close_opens_no_failover_stall`.
