# Bug 3841 (open): a relayed customer on a broadcast medium sometimes gets no result

- **Found by** the last promise tester, a model, on real processes at load averages of 40 to 140. It is the remainder of [bug 3802](bug-3802-relayed-customer-gets-no-result.md).
- **Symptom.** On a broadcast medium with a one-way link, in 2 of 73 trials, a relayed customer's purchase was ordered but stayed pending at the customer.
  That lasted 45 and 90 s, until the customer was in direct range.
- **Cause.** Untraced.
- **Workaround.** Move into the staff's range.
- **Test.** None. No deterministic reproduction is known.
