# Bug 1211: the device simulation restarted a lost device

- **Found by** the device simulation, with seed 710076. The fault is in the simulation, and not in the product.
- **Symptom.** The `membership` oracle reported a join without effect. The join had applied, and then an older leave from another device of the key did.
- **Cause.** One action killed a device and later restarted it, although its user had lost it in between. Both devices had acknowledged their requests, and no
  entry ordered them. The `second_device` fault tells the oracle so, and this action did not.
- **Fix.** The action restarts a device only if its user still has it. The oracle is unchanged.
- **Rejected.** Dropping the leave: its device cannot tell the other's join from one that preceded its request, and wall clocks may be wrong.
- **Test.** `leave_that_a_second_device_has_not_sent_follows_a_later_join_of_the_first` pins the product's rule.
