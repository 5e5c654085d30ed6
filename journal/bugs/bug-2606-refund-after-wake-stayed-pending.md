# Bug 2606: a refund just after a wake stayed pending in an idle group

- **Found by** the core tester, a model, on real processes.
- **Symptom.** It waited for a checkpoint until eight further payments had brought one, and a `leave` waited behind it.
- **Cause.** The request for that checkpoint was in an event of the old voter id, which the wake replaced. The engine remembered that it had asked.
- **Fix.** A change of the voter id forgets that request, and also that the known stalls were listed.
- **Test.** `refund_that_needs_a_checkpoint_applies_at_any_time_after_a_wake` tries 80 timings. Only the checkpoint has a test.
