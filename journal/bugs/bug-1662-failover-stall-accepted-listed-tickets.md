# Bug 1662: a failover stall accepted the tickets of a block list that only the till held

- **Found by** reading the code, and reproduced in the device simulation. No release had it.
- **Symptom.** A standby is paused while the collector delivers a list, and then runs beside the till for minutes. Once the till is lost, its failover stall accepts every listed ticket.
- **Cause.** A stall orders a listed block only when the ticket is presented, so the ledger does not carry the list, and staff did not pass it on.
- **Fix.** Staff [copy the segments](../../docs/protocol/collector.md#block-list) to each other. That also covers a device that takes over the till, and a stall with several voters.
- **Not chosen.** Ordering the list would put up to 4.3 MB into each statement. A standby that refuses to open a stall without the till's list would stop all sales to keep out a few tickets.
- **Limit.** A standby that has heard no holder since the list was delivered has the same input as if there were none, and must sell. So must one whose transfer the till's loss has cut short.
  The operator pays those sales, up to each ticket's value. `reissue` is not affected: it needs a statement of each standby that shows the block.
- **Tests.** `failover_stall_refuses_the_tickets_of_a_list_that_only_the_till_was_given` and `staff_send_each_part_of_a_list_once_without_loss`.
  `failover_stall_refuses_the_tickets_of_a_list_that_no_device_in_its_range_held` is expected to fail.

Checked by the referee, a model: the argument holds for a standby that has heard no holder. One whose transfer was cut short has a different input, because it has heard the digest,
so it could warn. It still cannot tell which tickets are listed, and refusing all of them would break failover.
