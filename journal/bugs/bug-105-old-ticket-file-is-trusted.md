# Bug 105: a restored ticket file of release 0.1 spent twice

- **Found by** the leads tester, a model.
- **Symptom.** A backup of a ticket of 50.00, which had since paid 20.00, paid 50.00 after the upgrade.
- **Cause.** Release 0.1 had no counter, and the conversion trusted its file.
- **Fix.** Nothing on the device tells that file from its backup, and no peer knows all stalls. So its tickets are `is_unconfirmed`
  until the user confirms the upgrade once. The counter holds that flag and the usage, so a later restore needs no second confirmation.
- **Cost.** One upgrade step for holders of tickets from release 0.1.
- **Tests.** `ticket_of_version_1_is_unconfirmed_until_the_upgrade_is_confirmed_once` in `huddle-node/src/ticket_file/tests.rs`, and
  `neither_a_replaced_nor_an_unconfirmed_ticket_is_drawn_on`.
