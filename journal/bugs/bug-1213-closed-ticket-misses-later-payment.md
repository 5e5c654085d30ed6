# Bug 1213: an id that read `never_ordered` could be paid with another ticket

- **Found by** a developer, a model, while fixing [bug 1210](bug-1210-paid-id-reads-never-ordered.md). No release had it.
- **Symptom.** A stall closed a ticket after 256 rejections, and a further purchase with it read `failed`. Another device of the key then paid the same id with another ticket.
- **Cause.** One result stood for a dissolved stall, where the purchase can never be paid, and for a closed ticket, where only the request cannot.
- **Fix.** A closed ticket has its own result, `source_closed`. The device returns the value and shows the purchase as withdrawn, with the reason `ticket_visit_limit`.
  That is not terminal, and [bug 1214](bug-1214-withdrawn-id-misses-other-devices-payment.md)'s query finds a later payment.
- **Tests.** `purchase_that_reads_never_ordered_is_not_paid_with_another_ticket` and `purchase_with_a_closed_ticket_is_withdrawn_until_another_device_pays_it`.
