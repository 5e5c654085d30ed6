# Bug 1661: a payout named an overpaid ticket as `OVERPAID ""`

- **Found by** the failover and payout tester, a model. No release had it.
- **Cause.** The notice printed the payee's name, and a ticket has none. The amounts were right.
- **Fix.** It prints the payee's kind, and a name only if there is one.
- **Test.** `overpaid_ticket_is_named_by_its_kind_and_key`.
