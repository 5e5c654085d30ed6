# Bug 2314: `debts` omitted a second pending deposit

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** The founder's own view had 20.00 of 50.00.
- **Cause.** The second deposit waited unsigned for the first one's result, and the view skipped it.
- **Fix.** Unsigned requests are prepared against the provisional ledger. During a stall the deposit is signed, and `continue` copies deposits.
- **Test.** `two_pending_deposits_to_one_member_are_exchanged_and_entered_again`.
- **Cost.** If the payee leaves and rejoins between the two, the second is rejected too.
