# Bug 3334: takings that release 0.5.0 had paid at a campsite were paid again

- **Found by** the operator's tools tester, a model, on real processes.
- **Symptom.** After an upgrade, the founder of a group whose ticket holders vote paid a member 30.00 of paid takings. The batches paid 130.00 of 100.00.
- **Cause.** Such a group's statement lists no members' transfers, and a batch of release 0.5.0 records no totals. So nothing was attributed, as in bug 2741.
- **Fix.** That of 2741: the 30.00 is reserved from the recipient, and named. Listing the transfers would add up to 4,096 proofs to every campsite's statement, for a case that only an old journal has.
- **Test.** `estimate_without_the_transfer_list_withholds_no_other_value`, in which every fourth seed has a batch of release 0.5.0.
- **Cost.** The operator decides that amount by hand.
