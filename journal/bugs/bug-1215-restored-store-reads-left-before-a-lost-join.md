# Bug 1215: a restored store read `left` while the join of a lost store applied

- **Found by** the device simulation, with seed 1220660. Whether a release has it is not checked.
- **Sequence.** A former member joins again while its group orders nothing, and restores a backup that shows its account as closed. The group then orders the lost store's `Join` and `Resume`.
- **Symptom.** The device reads `left` as current and turns its radio off, while the group makes it a voter. Another voter that leaves then stays in `leaving`, as in bug 405.
- **Cause.** The store inferred from a quorum's log lengths that its account stays closed. They cover only ordered entries.
- **Fix.** The store has a salted `Barrier` ordered. The ledger rejects it as `sender_closed`, but it takes the account's next nonce, so no run of a lost store can execute after it.
  If the lost `Join` takes that nonce first, the device sees its account reopen. Until either, it is not current and a member keeps its radio on. An unverified store of a former member does the same without a rollback.
- **Not chosen.** Voters that attest their unordered joins too would miss one that only a voter outside that quorum holds.
- **Limit.** A key without an account can order nothing. If its new store's invite is refused, it halts with `join_rejected` although a voter may hold a lost store's valid `Join`. Joining again continues that account.
- **Test.** `member_reads_left_only_once_the_unordered_join_of_a_lost_store_cannot_apply`.

The limit's test, `key_without_an_account_reads_join_rejected_only_if_no_join_of_a_lost_store_applies`, is expected to fail.

Checked by the referee, a model: the code matches, but this is a cost of the design and not an impossibility. If each `Join` had a deadline in block time, the new store could report
`join_rejected` once its ledger had passed the latest one. That changes the ledger and delays every refusal, and the present answer loses nothing. This fix was not built.

**Prototype.** An attestation needed every voter of the roster instead of a quorum, which is one line in `check_log_lengths`. The limit's test then passed, and so did the other 435 tests of `tests/engine`.
Probably the refusal then follows the suspension of the isolated voter, whose event with the `Join` is dropped; that was not traced. It was not kept, because the simulations and
scenarios were not run with it, and because of the costs in the first row below. An absent voter that `min_voters` retains would also delay each leaver's wake. It is the likeliest start for a fix.

**Fixes without a ledger rule.** Only the first was built.

| Idea | Why it fails |
| --- | --- |
| Wait until every voter has attested, not a quorum | One absent voter would keep every refused newcomer in `joining`. A member without a vote can hold the `Join` too. |
| Have the refused `Join` ordered, as a fence | A key without an account has no nonce, so a rejected `Join` excludes no other. |
| Keep the lost store's invite in the state directory, and send that `Join` again | It covers only a wipe on the same device. The test's store has lost that directory too. |
| Keep listening after `join_rejected`, and continue if the account opens | The answer was still given, and a refused phone could never turn its radio off. |

The new store cannot tell a history in which an isolated member holds a valid `Join` from one in which none exists. So it must either never refuse, or sometimes refuse too early.
