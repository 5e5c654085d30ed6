# Bug 3421: a customer with a ledger missed a refund for as long as its stall was idle

- **Found by** the device simulation, in seed 510001826, as ticket value that was neither spent nor spendable.
- **Sequence.** A sole till refunds a sale out of the customer's range, and restarts. The customer hears the till again, shows its old balance as current, and a wake changes nothing.
- **Cause.** That of bug 875, whose fix left out customers: the till's summaries name events that it no longer serves to pulls, and nothing made the customer sync.
- **Fix.** A customer too waits for a block, and so probes, while the only voter's summary names an event that it lacks.
- **Wrong guesses.** That the wake's only beacon was lost, and that the restarted till did not know the customer's address. The customer hears summaries, so it sends no beacon.
- **Test.** `customer_fetches_a_refund_from_an_idle_till_that_has_restarted`. Before the fix, 17 of 20 seeds of that sequence failed on unicast with 20% loss, although the customer also woke.
