# Bug 233: a cancelled purchase of release 0.1 did not return to its ticket

- **Found by** the operator tester, a model.
- **Symptom.** After the upgrade a ticket showed 34.00 instead of 44.00. Where value did return, a stall of release 0.1 called the
  ticket invalid.
- **Causes.** That release listed only a ticket's last range. Its stalls refuse the offsets beyond a ticket's value.
- **Fix.** The engine lists its outbox's draws in the ticket. A purchase that needs returned value at such a stall fails as
  `returned_value_refused`, with no draw signed.
- **Limit.** That stall cannot take the value: its rules must replay unchanged, and signing the old offsets again would make a
  double-draw proof.
- **Tests.** `pending_draw_that_the_ticket_does_not_list_returns_at_a_dissolution` and
  `version_2_stall_refuses_returned_value_before_a_draw_is_signed`.
