# Bug 3520: a second charge under a retry's id was not reported

- **Found by** the tester of the fixes to stalls and payouts, a model, on real processes. No release had it.
- **Symptom.** A retry was paid at the failover stall. Another device of the key repeated its id at the returned till, and neither staff nor `settle` listed the pair.
- **Cause.** The fix of 2851 gave a retry two tags, and pairs were found by the first attempt's alone.
- **Fix.** Sales that share either tag are one order (`OrderLinks`).
- **Test.** `id_of_a_retry_that_another_device_pays_again_at_the_returned_till_is_reported`.
- **Cost.** One more entry in memory per retry. The second charge itself is the limit of bug 271.
