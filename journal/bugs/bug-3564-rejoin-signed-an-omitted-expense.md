# Bug 3564: a rejoin signed an expense that a final sum had listed as omitted

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** After two restores across his leave, Ben's `debts` listed an expense as `sender_closed`. He joined again, and it counted.
- **Cause.** The store signed every known entry of its account whenever that was open.
- **Fix.** An entry whose account has been closed keeps that reason, and is never signed again.
- **Test.** None in the repository. The tester's script passes.
