# Bug 3522: a founder covered its own advance with another founder's

- **Found by** the tester of the fixes to stalls and payouts, a model, on real processes. No release had it.
- **Symptom.** One founder paid its paid takings to a second, who paid its own to a member. The batches paid 60.00 of 40.00.
- **Cause.** The second founder's balance was first set against its own overpayment, so the first founder's advance found no bearer.
- **Fix.** Members bear the advances first. Overpayments are then set against each key's other lines, and what is left of those takes the founder's advance back from the members. Without the list of transfers, a founder that may hold another's advance has its own recipients' balances reserved.
- **Failed attempt.** Without attributing the other stalls again after each such release, a repeated `--final` wrote a further batch. The model's check that equal inputs write none found it.
- **Test.** `founder_that_bears_an_advance_does_not_cover_its_own_with_that_balance`, and every second seed of the random test of two stalls.
- **Cost.** A founder's other lines now cover its refunds before its advance, so a member may bear more than before.
