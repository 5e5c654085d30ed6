# Bug 1595: four seeds of the device simulation do not converge

- **Found by** seeds 105,000,000 to 105,009,999, at a99051fa without the exemption of bug 1750. No other seed failed, and none showed a wrong result or amount.
- **Cause.** Not traced. They may be four bugs, or limits for which the oracle lacks an exemption.
- **Status.** Open. `devices_converge_after_lost_stores_and_clock_steps` is expected to fail.

| Seed | After 180 s without faults |
| --- | --- |
| 105006168 | A voter of a dissolved stall of two still lacks entries, and a customer gets no current balance. |
| 105008727 | A sole voter stays in `leaving` with `store_replaced`, after a second device of its key has started and stopped. |
| 105009451 | A purchase that was made just after a till's clock step stays pending. |
| 105009608 | A restored voter of three stays in `catching_up` with `renewal_needs_all_voters`. |

**Seeds.** 105006168 was an error of the oracle, which missed a dissolution whose record no device held. In 105008727 a second device's `Resume` was ordered after it had stopped,
which [probes](../quorum-probes.md) prevent; the seed converges, but was also redrawn. 105009608 is open: the group has rightly stopped, and its notice names missing voters. Its sole
voter cannot install a checkpoint that it signed itself. Accepting a certificate with the own signature should fix that, and was not tried.
