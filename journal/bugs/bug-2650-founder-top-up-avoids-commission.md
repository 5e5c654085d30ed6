# Bug 2650: a founder's spent top-up reduced the commission

- **Found by** the operator's tools tester, a model, in release 0.5.0.
- **Symptom.** The commission was 1.00 instead of 5.00.
- **Cause.** All of the founder's deposits were subtracted from the takings.
- **Fix.** Only the part that it has not paid to others is.
- **Test.** `only_the_unspent_top_up_of_a_founder_bears_no_commission`.
- **Cost.** None.
