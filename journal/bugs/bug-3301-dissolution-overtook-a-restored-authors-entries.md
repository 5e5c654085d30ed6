# Bugs 3301 and 3364: a dissolution overtook the entries that a restored author had got back

- **Found by** the testers of client records and of clients, both models, on real processes.
- **Symptom.** A host held and showed a member's pending expenses, that member restored a backup, and the host dissolved. In 5 of 17 trials the closed kitty lacked the expenses, and nobody listed them.
- **Cause.** The restored store's `Resume` took their nonce, so the host dropped them. Its `Dissolve` then raced the author's second signature.
- **Fix and tests.** Those of [bug 3223](bug-3223-restored-member-misses-its-held-expense.md).
