# Bug 2648: `issuer lookup` denied a sale that the index showed

- **Found by** the operator's tools tester, a model, in release 0.5.0.
- **Symptom.** It printed that no statement shows the ticket.
- **Cause.** It listed only sales with a signed request.
- **Fix.** It lists the others from the index, and a missing account with the amount `unknown`.
- **Test.** `lookup_lists_a_sale_whose_signed_request_is_missing`.
- **Cost.** None.
