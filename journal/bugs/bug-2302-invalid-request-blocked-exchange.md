# Bug 2302: one mistaken command kept all later entries from the other phones

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** Without a quorum, a `pay-request` for a paid share kept Ben's next expense unsigned, so nobody held it when he left.
- **Cause.** An invalid request that the node could not judge stopped the assignment of nonces.
- **Fix.** In a kitty such a request is deferred, later ones pass it, and `debts` lists it with its reason.
- **Test.** `request_that_cannot_be_judged_is_listed_and_delays_no_later_one`.
- **Cost.** A request that turns out to be valid executes after later ones.
