# Bug 3740: a busy customer with a ledger gets a third of its airtime

- **Found by** a CI run, in which `four_tills_carry_busy_customers_on_every_seed` reached seed 100. Its p99 was 4.5 s.
- **Symptom.** One customer, which offers 23 purchases/s, sends 11 per second for as long as 12 s. The others are not affected.
- **Wrong guesses.** The surge at the start of the load (bug 1175), and the byte rate of retries (bug 447). A trace showed no retry.
- **Cause.** Four voters send few probe trains, and their fit can put a frame's overhead at 500 bytes instead of 100. Such a model is still right for frames of the mean size, so the scheduler
  scales its charges from that size. A node learned it only from its own turns, so a customer kept the initial 128 bytes. It charged turns of 600 bytes 1.6 times their airtime, and saw a full channel.
- **Fix.** A customer learns the size from the turns that it overhears. A joiner keeps the initial size until its first turn.
- **Tests.** `customer_charges_overheard_turns_their_airtime_when_the_overhead_is_overestimated`, and `busiest_customer_keeps_up_when_the_frame_overhead_is_overestimated` for the seed.

## Why the test failed on one machine only

It searched for a slow seed with Rayon's `find_first`, which also runs later seeds until the first result is known. So the machine's timing decided whether seed 100 ran. `find_first_seed` now runs whole batches
of 32 seeds, the same on every machine. The test of bug 3182 had the same search.
