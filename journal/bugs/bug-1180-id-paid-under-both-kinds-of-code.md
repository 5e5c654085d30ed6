# Bug 1180: an id paid twice under a stall's two kinds of code

- **Found by** the customer tester, a model, on real processes. No release had it.
- **Symptom.** `buy CODE --id X` paid again if it was repeated with the stall's other kind of code, and a second ticket covered it. That needed a restore
  or `delete` after a `--with-ledger` code, or `delete` after a `huddle-stall:` code.
- **Cause.** A stall does not relate a member's entry to a customer's request. The device checked its recorded ids only against the vendor's other stalls.
- **Fix.** It also checks this stall's ids of the other kind, and refuses with `ambiguous_group`. The first code still returns the first result.
- **Not covered.** A device with only the key has no record of the id: [bug 1421](bug-1421-key-only-device-pays-under-the-other-code.md).
- **Test.** `id_is_refused_under_the_other_kind_of_code_after_a_restore_or_a_deletion`.
