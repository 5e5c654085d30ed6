# Bug 1663: a standby that has not heard of the close sells at a failover stall

- **Found by** reading the code, and reproduced in the device simulation.
- **Sequence.** A standby is paused or out of range while the till closes the stall. The till is switched off or leaves, the standby returns, and a customer scans the printed code.
- **Symptom.** The standby opens a failover stall, and the purchase is paid. The sale is final and goes to the vendor, and `settle --challenge` exits with 3 until that standby has answered (bug 1473).

## Why it has no fix

Take two runs that are equal until the standby's pause. In one the till then closes the stall and is switched off, and in the other its battery runs out.
The standby hears nothing in either, and the printed code predates both, so it has the same input. Failover requires it to sell in the second run.

| Option | Why not |
| --- | --- |
| Open no stall after a pause until the till has been heard | A standby is usually a phone in a pocket, so that ends most failovers. It also misses a standby that was only out of range. |
| Close only once every standby has confirmed | A lost standby would keep the stall open for good. |

While the closed till is in range, it answers the customer and the standby, and no stall opens. Once the standby has heard of the close, the printed code sells nothing, even if it has a failover stall.
Until then the till's status has `has_unconfirmed_copy`. The guide says to close with all staff in range.

**Tests.** `standby_that_was_paused_during_the_close_opens_no_stall_while_the_till_is_in_range` and `printed_code_sells_nothing_once_the_standby_with_a_failover_stall_has_heard_of_the_close`.
`standby_that_was_paused_during_the_close_sells_nothing_once_the_till_has_gone` is expected to fail.

Checked by the referee, a model: the argument holds. `select_failover_stall` opens nothing once the device knows of a close, and a new customer carries no evidence of one.
A closing time in the vendor's identity would depend on a clock and miss an early close. `settle` requires the standby's answer, also if the stall is lost: [bug 1810](bug-1810-named-staff-need-not-answer.md).
