# Bug 473: a forward jump of the till's clock makes a purchase lapse (open)

A model noted it as a lead, and a developer, also a model, reproduced it. A customer bought, the sole till's clock was set forward by 5 minutes to a year, and the customer bought again within 1 s. That purchase was rejected as `lapsed` in 6 of 6 runs, and the next one applied. None lapsed in 22 runs with 6 s between the purchases, a jump of 30 s, or a clock that was set back.

**Cause.** The customer derives the deadline from a reading of the group clock that precedes the jump. The ledger cannot distinguish a forward jump from idle time, so the till's next event passes that deadline.

**Attempt.** A running voter of a stall ignored forward jumps of more than 10 s, and dated its events by its monotonic clock. The test below then passed. But deadlines then
depend on that clock alone. In the engine harness, both devices' wall clocks advanced by 300 s while their monotonic clocks stood still, and a signed purchase with a timeout of 60 s
applied. Without the change it lapsed. The node's monotonic clock counts a suspend, so this needs a pause that it misses, such as that of a virtual machine. A till that started with
a reset clock would also misdate every record until its restart. The change was dropped: a late charge is worse than a rejection that charges nothing.

**Why it is open.** The ledger sees only event timestamps, so it treats a jump and idle time alike, and a sole voter's offset is never realigned after a forward step. The till must either
hide the jump, as above, or publish it, which lapses the purchases in flight at that time. It could defer the jump until every deadline that it has answered for has passed. That was not
tried: it has the same fault meanwhile, and a busy stall has no such moment. A safe fix needs an event that marks a correction, which changes the ledger's rules. A second signed attempt
under one id failed as attempt 3 of bug 558.

**Test.** `purchase_applies_immediately_after_the_clock_of_the_till_is_set_forward`, which is expected to fail.

A customer cannot help: it signs before any device has told it of the jump. Hiding the jump only for the 2 s in which an earlier answer is used was considered. A purchase that waited during a pause of both devices arrives within those 2 s, so it has the fault of the attempt.
