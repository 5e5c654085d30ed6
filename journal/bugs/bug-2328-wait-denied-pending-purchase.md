# Bug 2328: `wait` denied the purchase for which `buy` advised it

- **Found by** the interface tester, a model, on real processes.
- **Symptom.** It asked the device's kitty, and `pending` said that nothing was pending.
- **Cause.** The advice named no group.
- **Fix.** The advice and the JSON name it, `wait` searches the other groups, and `pending` names them.
- **Test.** `visited_stall_never_displaces_a_kitty_and_its_purchases_are_found`.
- **Cost.** None.
