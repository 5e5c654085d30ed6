# Review of the changed tests, and of the arguments that no fix exists

By a reviewing tester, a model, that wrote none of the changes. It read the history from 167e1a3 to a124aa3, and ran no test.

## Weaker tests

| Test | Change | Edit that restores it |
| --- | --- | --- |
| `audit/checker.py`, `is_in_log` | Ignores `refunded_amount` in every run, although only a stall's run has refunds. | Return false if `entry.get("refunded_amount") and not model.customers`. |
| `audit/checker.py`, `check_idempotency` | Omits all refunds, so one that nobody requested passes. | Omit them only if `model.customers`. |
| `requests_of_all_members_…`, `groups_share_the_channel_by_their_size` | The airtime limits rose from 20% to 72%, and from 70% to 78%. | The former limits run as expected failures of [bug 602](bug-602-weakened-tests.md), and need a fix of the scheduler. |

## Other changes

| Verdict | Tests |
| --- | --- |
| Stricter | The catch-up's `dishonest.rs`, `periods_agree_over_three_hops` (now in `relays.rs`), `a_member_that_hears_two_voters_…`, the churn test, the power-loss test, the store's `log.rs`, the campaign of 24 to 80 members, and the expected failures of 210, 229, 307, 316, 408, 510, 524 and 529 that now pass |
| As strict | The four browser files, `site.rs`, `network_changes.rs`, `adaptation.rs`, `renewal.rs`, `conflicts.rs`, `purchases.rs`, `lag.rs`, `newcomers_join_…`, `…_false_anchors_follows_the_group`, the signer's model check, and the audit's `__main__.py` and `proxy.py`. `frames_reveal_no_key_…` still inspects over 50 frames, now of two seeds. |
| Justified by a change of behavior | `eighty_voters_…` (23 blocks in version 4, still 21 in version 3; bug 405), the outsider's vote to dissolve (524), `a_voter_catches_up_into_an_epoch_…` (403), `last_copy.rs` (127), the Charge card (210), the refund of two tickets (227), the oracle of `balance_tally.rs` (316), and the unit test of the carry window |
| Justified, with the fix tested in the engine | Three expected failures of the ledger now assert the rule of version 3 (227, 405, 421). The test of 217 now uses the statement that a node exports. |

## Arguments that no fix exists

| Bug | Verdict |
| --- | --- |
| 103, 105: backups of a whole quorum | Refuted. It shows only that no automatic fix exists. A working fix was undone in de53b1c, because each group of 0.1.0 needed `confirm-upgrade`. |
| 103: an old device that keeps running | A cost, and no impossibility: without the exemption for `is_latest_device` the voter would ask. The case does need two devices of one key to run at once. |
| 103: a voter that was not cited yet | A cost too: an earlier version asked there. |
| 103: repeated signatures | No argument is given, and the random check counts only first signatures. |
| 102 | No case remains besides those of 103. |
| 217 | Refuted for two of three limits. A cheat can fill the first 1,024 payments with 0.01 each, although a file may have 256 MiB. The records that 0.3.0 stored lack only an index, which a scan can replace. The argument holds for records that the vendor cuts. Unlisted: a stall with two histories gets no exemption, even with the receipt. |
| 229 | Holds for an outage during the ordering. It does not cover a voter's own purchase, whose check of the quorum can be 0.4 s old. |
| 315 | Holds for the signatures of existing groups, short of a zero-knowledge proof. It does not rule out a voting key per group, which a new item could introduce without changing any existing log. |
| 316 | Holds for any rule on the files alone. |

## Known issues

Every number has a journal file, and every expected failure has a row. 452 has neither an expected failure nor a star.

These open cases have neither a row nor an expected failure: the limits of 217, the last two cases of 103 above, the price codes that 210 does not track, and the
clock jumps that 421 still allows in an older stall. Three passing tests keep a message that starts with `bug 210`, `bug 229` or `bug 510`.
