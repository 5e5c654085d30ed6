# Bug 2212: a stranger's group stopped all nightly payouts

- **Found by** the payouts tester, a model, in release 0.5.0.
- **Symptom.** Once a collected, empty group took a ticket, every `payout` failed with a shorter log.
- **Cause.** A batch recorded every group's length, and a withheld group then counted as length 0.
- **Fix.** A batch records only the groups that the operator accepts or pays, and a withheld group keeps its length.
- **Test.** `strangers_group_does_not_stop_the_payouts_when_it_takes_a_ticket_or_disappears`.
- **Cost.** None.
