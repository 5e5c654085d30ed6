# Bug 1321: a customer could predict the salt of a share

- **Found by** a tester, a model, from the code. No release had it.
- **Symptom.** A sealed result has a commitment of 12 bytes, salted with a prefix of the sales index's hash. At an idle stall a customer knows that prefix.
  About 2^52 hashes then give two answers with one sealed form, and so a receipt that contradicts the stall's statement and charges a purchase back.
- **Fix.** Each share's salt is a hash of its voter's secret key, the index and the questions. A customer learns it only once its question is fixed, and then needs
  a second preimage for each share of a quorum. A share has at most 40 results, so that takes over 2^90 hashes. The size is unchanged.
- **Rejected.** A random salt is as good, but needs a generator that never repeats in the till.
- **Test.** `shares_of_an_idle_stall_have_another_salt_for_each_voter_and_question`.
