# Bug 3427: a timely sale is marked late after an idle period of about 10 s

- **Found by** the device simulation's check of late marks by true time, in seed 510042322. It is open.
- **Symptom.** One of four voting staff showed a sale 0.7 s after its purchase, with a timeout of 5 s, as late and due for an automatic refund. No clock had stepped.
- **Cause.** That voter read the group's clock as 48 s while the block's was 38. By the code, a block that ends an idle period of up to 10 s can hold only a voter's last event
  from before it. If that voter's clock is also a second or two slow, the event trails by more than `CLOCK_TOLERANCE_S`, and the ledger sets the voter's offset about 11 s ahead.
  The offset stays until a later block proves it wrong.
- **Effect.** That seller warns of sales with less than 11 s of their timeout left. The default timeout is 60 s. Staff see the warning before any refund, and can accept the sale.
- **Not built.** The offset is a ledger rule, which version 5 fixes. Two changes in the engine were only argued. The clock of a block that has just ended would miss the sales that are
  late by up to 3 s. The voter's previous reading, continued by its monotonic clock, may miss a suspension of the device; this one is worth a trial.
- **Test.** Expected to fail: `voter_marks_no_timely_sale_as_late_after_an_idle_period`.
