# Bug 2406: a dissolution hid a fork

- **Found by** the core tester and the tester of suspected faults, both models, on real processes.
- **Cause.** A closed node ran none of the steps that compare events or keep proofs, and never announced its certificate.
- **Fix.** Only submission needs an open group. A proof that cannot be ordered is broadcast as its two headers. A closed node that keeps hearing gossip announces its last events and its certificate.
- **Tests.** `fork_is_exposed_whether_its_only_witness_stays_leaves_or_finds_the_group_dissolved`, of whose four endings three failed before the fix, and the test of bug 2408.
  The closed stalls of that test passed before the fix too, so only the tester's script shows the second form.
- **Cost.** Three short broadcasts per proof and holder.
