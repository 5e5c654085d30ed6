# Bug 831: a voter did not learn of a reversal that its own key's other device held

- **Found by** a tester of bug 103, a model.
- **Symptom.** The others halted with a proof. This voter only showed that it had no quorum.
- **Cause.** The link drops messages from the own member id, and the halted voters announced only their own side's certificate.
- **Fix.** A halted node takes turns with the certificates in its proof.
- **Test.** `group_halts_and_is_not_settled_once_it_meets_a_holder_of_a_reversed_payment`, which now checks every voter.
