# Bug 1470: a payout without a vendor's commission column paid that commission back

- **Found by** the failover and payout tester, a model, on real processes.
- **Sequence.** The first payout has `commission_percent` 10 in its `--vendors` file. The second has the same statements, and lacks that file or column.
- **Symptom.** It exited with 0 and wrote a batch of 4.20, the whole commission on 42.11. The guide said that the commission stays that of the last batch.
- **Fix.** A vendor's own rate stays until another is given. The second payout then writes no batch.
- **Test.** `vendors_own_commission_outlasts_its_column`.
