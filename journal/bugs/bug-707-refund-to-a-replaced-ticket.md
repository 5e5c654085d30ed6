# Bug 707: a refund after a reissue cannot be spent

- **Found by** the operator tester, a model.
- **Symptom.** A customer paid 40.00 of 50.00 and got a replacement of 10.00. The stall then refunded the 40.00, which the customer could not spend.
- **Cause.** Two documented rules meet: a refund goes to the ticket that paid, and a blocked ticket is not spent.
- **Outcome.** No code changed, because nothing is lost: `settle` lists the 40.00 as the leftover of the replaced ticket. The operator's guide did not state this case, and now does.
- **Rejected.** Crediting the replacement needs a new ledger rule. A second replacement would defeat the check for a ticket that was reissued twice (bug 273).
