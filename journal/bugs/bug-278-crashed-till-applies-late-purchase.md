# Bug 278: a till that crashes while it commits a purchase applies it at its restart

- **Found by** the developer of the fix of bug 274, a model, from the code. It was shown with the engine's test harness only.
- **Symptom.** A sole till crashes, or halts on an I/O error, during the commit of a purchase. The purchase stays pending, and applies at the restart, however late.
- **Cause.** The store or the rollback counter holds an event that was created before the deadline.
- **Why it must apply.** A till that crashes just after it has sent the event has the same files as one that crashes just before. In the
  first run the purchase is final, so both must apply it. A record that the event was sent only moves the interval to that record's sync.
- **Rejected.** Discarding an event that only the counter holds would narrow the interval. But a store that is restored from a backup one
  commit old looks the same, and discarding its sent event would fork.
- **Fix.** The restarted till shows the sale as late, and staff accept or refund it: see [late-sales.md](../late-sales.md).
- **Tests.** `purchase_whose_commit_a_crash_of_the_till_interrupts_lapses_or_is_late` and `sale_that_a_crash_keeps_from_being_shown_is_late_after_the_restart`.
