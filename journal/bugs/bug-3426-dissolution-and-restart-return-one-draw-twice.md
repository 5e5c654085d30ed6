# Bug 3426: a ticket gained the value of a purchase that was never sent

- **Found by** the device simulation, in seed 1000510001011. A ticket of 40.75 could spend 41.28.
- **Sequence.** A customer with a ledger signs a purchase. While the commit of that is slow, it learns that the stall has dissolved, and is then killed.
- **Cause.** The dissolution returned the draw's value in the device store at once. The group's store had neither the draw nor the dissolution, so the restart took the draw as
  unsent, and freed its offsets too. Spending the excess would have been an overdraft at settlement.
- **Fix.** The group's store is synced before a dissolution returns value. A rejection or a refund needs no such sync, because its draw was durable before it was sent.
- **Cost.** One more commit when a stall dissolves with an unordered draw.
- **Test.** `draw_that_a_crash_kept_from_a_dissolved_stall_returns_once`, in which a ticket of 50.00 could spend 59.00.
