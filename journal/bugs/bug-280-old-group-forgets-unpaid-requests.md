# Bug 280: a group of 0.1.0 forgets a payee's unpaid requests

- **Found by** the operator tester, a model.
- **Symptom.** In a kitty that 0.1.0 founded, a member split 90.00 among three and left. The two unpaid shares of 30.00 were in no statement or settlement.
- **Cause.** The ledger rules of version 2 delete the requests of an account that closes or is archived. An old log must replay unchanged, so the rule stays.
- **Fix.** In such a group, `leave` is refused while the account has an open or pending request. A pending withdrawal suffices, so a payee can still leave and
  delete a group that has lost its quorum.
- **Measured.** On real processes, the settlement of that kitty lists both shares. After one was paid and the other withdrawn, the payee left.
- **Cost.** Such a payee must wait for payment or withdraw the request. It can `sleep` instead of leaving.
- **Tests.** `payee_leaves_a_version_2_group_only_after_its_pending_request_is_paid` and `payee_leaves_a_version_2_group_while_its_withdrawal_is_pending` fail without the fix.
- **What remains.** The ledger archives an absent account without any entry of that account, once a group has over 112 active accounts or has had over 512. No node
  can prevent that, or an expulsion. A restored node that has not yet learned of its request can also leave. The log keeps the request in each case.
  `request_in_a_version_2_group_stays_open_after_its_payee_is_archived` is expected to fail.

## Follow-up

Found by the tester of the client fixes, a model, before the release.

- **Regression.** Without a quorum, one pending `request` made `leave` and `delete` fail indefinitely. It had no position, so it could not be withdrawn.
- **Fix.** A pending request does not count while the group is stalled. A final one still needs its withdrawal.
- **Test.** `payee_leaves_a_version_2_group_while_its_request_is_pending_without_a_quorum`.
- **Cost.** If the quorum returns, that request is ordered and the leave deletes it, as in 0.4.0. The log keeps it.

## Open after the second fix

Found by the tester of the second fixes, a model. No further fix was tried.

The exception for a stalled group uses a local timeout. So a payee that is 3 s out of range, or on a link with 1.5 s of delay, can `split` and `leave`, and the split is
forgotten, as in 0.4.0. This case has no test.

## Closed in 0.5.0

Older groups are [archives](../archives.md) and execute nothing new, so the workarounds and expected failures above are gone.
See `request_stays_on_the_statement_after_its_payee_or_debtor_leaves` and `request_stays_open_after_its_payee_is_archived_except_in_version_2`. A request that an old ledger had already dropped remains only in its log.
