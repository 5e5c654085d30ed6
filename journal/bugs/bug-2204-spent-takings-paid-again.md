# Bug 2204: takings that the founder spent were paid twice

- **Found by** the suspected-losses tester, a model, in release 0.5.0.
- **Symptom.** With `--ticket-holders-vote`, 80.00 was paid for a ticket of 50.00.
- **Cause.** A nightly batch paid a balance that the founder could still spend.
- **Fix.** Such takings are paid once the group is closed or lost.
- **Test.** `takings_of_a_group_whose_ticket_holders_vote_are_paid_once_it_is_closed`.
- **Cost.** That founder gets no nightly payment.
