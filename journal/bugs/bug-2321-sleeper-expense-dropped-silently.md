# Bug 2321: a sleeper's expense was dropped silently at the dissolution

- **Found by** the browser tester, a model; the kitty tester, a model, confirmed it through the command line.
- **Symptom.** Her credit fell, and neither `dissolve` nor `debts` said why.
- **Cause.** A failed request left the view.
- **Fix.** `debts` lists failed and withdrawn requests, and `dissolve` names the absent members.
- **Test.** `expense_that_a_dissolution_has_ended_stays_listed`.
- **Cost.** None.
