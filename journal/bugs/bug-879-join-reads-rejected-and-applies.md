# Bug 879: a join read as rejected, and was applied

- **Found by** the device simulation, in 1 of 10,000 seeds.
- **Symptom.** A newcomer sent its `Join` to a group without a quorum, left, and joined again with a used invite. It halted with `join_rejected`.
  The group then applied the first `Join`, and gave a vote to the halted device.
- **Cause.** The node judged only its latest admission.
- **Fix.** It does not halt while a signed `Join` that the ledger accepts is pending.
- **Test.** `used_invite_does_not_halt_a_newcomer_whose_earlier_join_is_pending`, which failed before.
