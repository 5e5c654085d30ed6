# Bug 2218: a ticket that was reissued twice stopped the final payout

- **Found by** the suspected-losses tester, a model, in release 0.5.0.
- **Symptom.** The remedy, to deduct the excess from the leftovers, needed the batch that was refused.
- **Cause.** As in 2213. Each replacement also had a random key.
- **Fix.** The excess is reserved from the replacements, and payments count against all tickets of one sale. A replacement's key derives from the lost ticket and the value, so equal reissues give one ticket.
- **Test.** `two_replacements_are_paid_the_lost_tickets_value_once_in_either_order`, `replacement_in_a_file_without_secrets_can_be_printed_again`.
- **Cost.** The issuer's key yields a replacement's secret. It can already create money.
