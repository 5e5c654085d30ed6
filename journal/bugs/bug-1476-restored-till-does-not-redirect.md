# Bug 1476: the printed code does not work after a restored till reopens its stall

- **Found by** the failover and payout tester, a model, on real processes.
- **Sequence.** A till is restored from a backup, and runs `stall reopen` as the guide says. No other staff device is in range.
- **Symptom.** Purchases with the old code stay `waiting`, for new and earlier customers, in 3 of 3 runs. The guide said that the old code works while the reopening device is in range.
  It does if a standby reopens the stall, or is in range. Nothing is signed or lost.
- **Cause.** Only staff without a vote ran a standby, and the restored till was still its old stall's voter.
- **Fix.** A sole voter that is not current because of a lost store, and that has reopened the stall, runs the first standby. Its own probes go unanswered, so it redirects after about 2 s.
- **Test.** `printed_code_pays_the_stall_that_a_restored_till_has_reopened`.
