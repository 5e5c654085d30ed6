# Bug 974: a customer with nothing unanswered sent frames

- **Found by** the device simulation, seed 88107457 at `49c752d`. No release had it.
- **Symptom.** A customer without a ledger sent polls 28 s after its last result.
- **Cause.** It asked a stall that had gone for the refunds of recent sales. That used the call for unanswered requests, whose retries last until the request's deadline.
  The clock step and the suspension in the trace were unrelated.
- **Fix.** A query for refunds stops once the stall has been silent for 10 s.
- **Test.** `query_for_refunds_stops_once_the_stall_has_been_silent_for_10_s`.
