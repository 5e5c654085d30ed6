# Bug 3427: a timely sale is marked late after an idle period of about 10 s

- **Found by** the device simulation's check of late marks by true time, in seed 510042322.
- **Symptom.** One of four voting staff showed a sale 0.7 s after its purchase, with a timeout of 5 s, as late and due for an automatic refund. No clock had stepped.
- **Cause.** That voter read the group's clock as 48 s while the block's was 38. By the code, a block that ends an idle period of up to 10 s can hold only a voter's last event
  from before it. If that voter's clock is also a second or two slow, the event trails by more than `CLOCK_TOLERANCE_S`, and the ledger sets the voter's offset about 11 s ahead.
  The offset stays until a later block proves it wrong.
- **Effect.** That seller warned of sales with less than 11 s of their timeout left, and such purchases lapsed if it carried them.
- **Fix.** The offset is a ledger rule, which version 5 fixes. The voter stores the part of each increase that no block has confirmed, and subtracts it from its marks, its answers to
  customers and its timestamps. [late-sales.md](../late-sales.md#the-sellers-clock) has the options.
- **Cost.** Records that its events date can be 10 s early. An excess above 10 s stays in its timestamps until the ledger removes it a few blocks later, and a purchase with a
  timeout below that excess can lapse meanwhile, at no cost.
- **Test.** `voter_marks_no_timely_sale_as_late_after_an_idle_period`.
