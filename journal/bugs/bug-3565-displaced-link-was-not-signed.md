# Bug 3565: the holder of a displaced link did not sign it

- **Found by** the kitty tester, a model, on real processes.
- **Symptom.** Ben continued after five pending expenses, and restored a backup on a new device. Ann held his link, and the others' partial sum was final.
- **Cause.** A holder waited for the link's nonce to be consumed, which the shorter new chain never did.
- **Fix.** It signs the link unless it holds a run that can still apply it.
- **Test.** `holder_signs_a_link_that_its_restored_sender_has_displaced`.
