# Bug 3663: the statement of former staff lacked sales for good

- **Found by** the device simulation, in seed 530001610.
- **Symptom.** `settle` withholds two sales, because it has only the statement of a device that has left the stall. It names what is missing, so no amount is wrong.
- **Cause.** After a restart that device caught up through a checkpoint, fetched its own records, and switched its radio off before backfill started. Its statement covered more than it held.
- **Fix.** A stall's staff device waits for its backfill at the end of a leave, and of a later wake, for up to 10 s.
- **Cost.** Those take about 4 s longer after a checkpoint. A gap that needs over 10 s remains until the next wake, and the statement says so.
- **Test.** `standby_that_skips_sales_fetches_them_before_its_radio_stops`.
