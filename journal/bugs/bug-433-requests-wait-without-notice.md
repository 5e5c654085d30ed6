# Bug 433: requests wait with no end and no notice

Found by the ordering tester, a model, and from the documented limits. Requests stayed pending with no reason while nobody held a restored account's missed entries. By the code, revival stopped for good at 512 active accounts in an idle group.

**Cause.** No view reported the first wait. In the second, dormant accounts are archived only at checkpoints, and an idle group makes none.

**Fix.** A submission reports `waiting_for: own_history`. It still waits, because only those entries show whether its id has executed. A voter that lacks the capacity for a revival requests checkpoints until dormant accounts are archived, which changes no ledger rule.

**Test.** `idle_group_with_over_512_active_accounts_archives_some_for_a_revival`, `request_says_that_it_waits_for_the_missed_own_entries`.

**Leave and dissolve.** Both waited for those entries too, so such a member kept its vote and such a host could not end its group. A `Leave` with no pending request
now proceeds, and so does a host's `Dissolve` that follows none: an open group shows that it has not executed. The first attempt made a backup from between a leave and a
rejoin leave again; an account that the ledger has shown as closed now signs no second `Leave`. The test is
`member_can_leave_and_host_can_dissolve_although_no_member_holds_the_missed_own_entries`.

**No rule can decide an arbitrary id.** Take two histories that differ only in whether one lost entry had the id X or Y. The surviving
states differ only in hashes over lost data. If X is submitted, signing pays twice in the first history, `failed` is false in the first,
and `applied` is false in the second. So the request stays `pending`, and the command line says that its outcome is unknown. A fifth
state was rejected: a holder can still return, and existing clients take any state other than `pending` and `applied` as unpaid.

**New payments.** The status has `new_id_prefix`, 64 bits of the Merkle root over the missed entries. That root depends on their tags,
so none has an id that starts with it, and such a request is signed at once. It needs no stored state. A second restore either replays
the new entries and recognizes their tags, or skips them and gets another prefix. The command line prefixes its random ids, and the wallet
does after "I have not sent this before". Missed ranges after the lost one are now processed once backfill has filled them, since a
payment that a later checkpoint covered would have stayed pending.

With two real nodes restored in turn, a payment by command line and one by wallet stayed pending before the change, and were applied
after it. A lost id stayed pending. The tests are the three in `last_copy.rs` that have `new_prefix` in their names.

**The first payment after a restore.** A tester of the fix, a model, found that `huddle pay` drew its id before the node had installed the checkpoint,
and so before the prefix existed. While the node has a store notice and is not current, the command now waits for the prefix, for at most 10 s or half of
`--timeout`. The cost is that it has submitted nothing if it is interrupted meanwhile. The test, which covers only that delay, is
`payment_on_a_restored_store_waits_for_the_id_prefix_and_is_submitted_after_a_timeout`.

**A leave behind such a request** waited for good, and its member kept the vote (device simulation, seed 99106523). It now passes the pending requests if all of them depend on the
missed entries, and a quorum has signed that it lacks those. No timer decides that. The requests stay `pending`: the ledger can no longer execute them, and a holder that returns
still shows whether it had. The cost is that a request which had not executed then ends as `not_member`, although the holder was only out of range. The test is
`leave_passes_a_request_whose_result_no_member_holds`.

**Refunds** waited under any id, on the belief that only the history shows what remains of a payment. The ledger's state shows and enforces that. So a till that had lost
part of its history could never refund a later sale. A refund with the prefix now waits only if its payment precedes the checkpoint and is not in the sales index, since that
record may be lost too. The test is `refund_with_the_new_prefix_returns_a_payment_that_follows_the_missed_own_entries`.

**`huddle pay` after a wipe** read the status first, and then waited for the ledger while it resolved the payee's name. It drew its id from that old status, which had neither a
notice nor a prefix. It now reads the status again, and the stream announces a change of the prefix. On real processes, a wiped founder paid by name before it had a ledger, and the
other member lacked its 3,000 entries: the payment stayed pending before the change, and was applied after it.

**Attempts at a prefix that exists before the ledger.** Neither was kept.

| Attempt | Why it fails |
| --- | --- |
| The command also waits while the node is joining without a ledger | Written and removed. A wiped store then looks like a newcomer, whose first payment out of range would be recorded 10 s later. It helps only a payee that is given by its key. |
| Each process draws a random prefix, which no earlier store can have used | Argued only. A client can repeat that id on a second device, which pays it. If the first device then skips that entry by a checkpoint, it takes its id as new and pays again. The root over the missed entries has no such case. |

**Open.** An id gets no prefix if it is drawn before the node has one: after that delay, with `--no-wait`, or for a payee's key on a store without a ledger. Such ids and all others wait
until a member with the entries is in range. So do the refunds of accounts' earlier payments, ticket payments, and all requests of a customer. The wallet counts a waiting payment
against the spendable balance. A customer with a ledger asks no quorum, so its leave still waits: its gaps hold other accounts' records, which the staff do have, so they would never
sign that they lack all of them. `request_ends_although_no_member_holds_the_missed_own_entries` is expected to fail.
