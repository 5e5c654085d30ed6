# Bug 3761: a leaver's purchase was rejected, and the message blamed another device

- **Found by** the tester of the library, a model.
- **Symptom.** A customer paid with the ledger code, left, and paid the plain code. It got `ticket_used`, "another device uses the ticket", although it held an unused ticket.
- **Cause.** A stall accepts a ticket under only one kind of code. The device chose its oldest ticket, and the message named only one of the rejection's two causes.
- **Fix.** Tickets that the device has drawn on through its account at that stall come last. The message, also the wallet's, names both causes.
- **Limit.** A ticket that only admitted the account, without a draw, still costs one rejection before the next ticket pays.
- **Test.** `leaver_pays_the_printed_code_from_a_ticket_that_its_account_has_not_used` in `scenarios/purchases.rs` of the device simulation.
