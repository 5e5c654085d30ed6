# Bug 511: an outage turns a payment or refund into a rejection

Found by the clients, stalls and membership testers, all models. A request that was signed out of range ended as `account_archived` or `stale_refund`.

**Cause.** The entry was built against a ledger that had changed by the time it executed.

**Fix.** A carrier revives the archived parties of a run before it. If either rejection still occurs, it is not the request's result: the node builds a new entry with the same tag, and a node that lost its store ignores the rejected one. A `leave` or `dissolve` is signed only once earlier refunds have results.

**Test.** `refund_that_was_signed_before_an_outage_is_applied_before_a_later_leave_or_dissolution`, `carrier_revives_the_payee_of_a_payment_that_was_signed_against_an_old_ledger`.

**Cost.** The history keeps the rejected attempt. An id that release 0.2 reported as rejected for one of these reasons executes if it is repeated after the store is lost.
