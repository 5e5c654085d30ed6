# Bug 1322: a ticket's public key revealed what a stall had drawn

- **Found by** the developer of the exchange, a model, as a known limit. No release had it.
- **Symptom.** Staff of one stall could ask another what it had drawn from a customer's ticket, or read the answer to the customer's own query.
- **Fix.** The query holds the source's signature for that stall, and the answer is sealed under that signature. It costs 85 more bytes in a query for refunds, and none in a purchase.
- **Test.** `only_the_holder_of_a_ticket_can_ask_what_a_stall_has_drawn`.
