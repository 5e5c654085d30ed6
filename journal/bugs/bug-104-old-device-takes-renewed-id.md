# An old device took the voter id of its replacement

Found by the ordering tester and the tester of earlier leads, both models. Both devices signed under one id, and the honest member was expelled.

**Cause.** A signer that got the renewal by catch-up took every entry of the renewal for its own, including the other device's `Resume`.

**Fix.** That exception holds only if the store created each of its account's `Resume` entries in the renewal. Two like mistakes are gone too: a `Resume` that the signer had dropped was registered again, and a `Barrier` verified a store while another device held the vote.

**Test.** `old_device_that_signs_the_renewal_of_its_replacement_does_not_take_the_new_id`, and the test after it.

**Costs and dropped attempts.** The old device needs a second renewal.
