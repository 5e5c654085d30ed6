# Bug 1595: four seeds of the device simulation do not converge

- **Found by** seeds 105,000,000 to 105,009,999, at a99051fa without the exemption of bug 1750. No other seed failed, and none showed a wrong result or amount.
- **Tests.** `devices_converge_after_a_lost_record_a_second_device_or_a_clock_step` and `sole_voter_that_restores_an_old_backup_says_that_its_group_has_stopped`.

| Seed | After 180 s without faults |
| --- | --- |
| 105006168 | A voter of a dissolved stall of two still lacks entries, and a customer gets no current balance. |
| 105008727 | A sole voter stays in `leaving` with `store_replaced`, after a second device of its key has started and stopped. |
| 105009451 | A purchase that was made just after a till's clock step stays pending. |
| 105009608 | A restored voter of three stays in `catching_up` with `renewal_needs_all_voters`. |

**Seeds.** 105006168 was an error of the oracle, which missed a dissolution whose record no device held. In 105008727 a second device's `Resume` was ordered after it had stopped,
which [probes](../quorum-probes.md) prevent; the seed converges, but was also redrawn. In 105009608 the group had rightly stopped, but its notice named missing voters. Its sole
voter could not install a checkpoint that it had signed itself, because no member held the certificates that led to it. A node now accepts a valid certificate with its own signature.
A directed test with a single joiner passed without that fix, so only the seed shows it.
