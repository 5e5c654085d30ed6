# Bug 323: a self-signed stall was shown as verified

- **Found by** the clients tester, a model.
- **Symptom.** After a customer joined another issuer's stall with a staff invite, its title said "Verified by the operator". Release 0.3.0 does so too.
- **Cause.** The title, and the text of `huddle buy`, tested only for a vendor identity, which anyone can issue.
- **Fix.** Both require a ticket that the stall accepts. A staff screen without one has no badge, also on a genuine till.
- **Tests.** `stall_of_another_issuer_is_not_reported_as_verified`, and `partial-views.test.js`: "a joined stall of…".
