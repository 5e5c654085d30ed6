# Check of deferred suspension and crowded channels

A tester, a model that wrote none of the code, read the protocol changes since 206cd8ce and ran them up to 0f882d9f. It found one wrong answer,
[bug 1790](bugs/bug-1790-sleeper-read-as-a-voter.md), and no loss or hang. The machine's load was 30 to 140 on 32 cores, so times on processes are rough.

## Attempts to break the argument

| Suspicion | Why it fails |
| --- | --- |
| A node that starts from a checkpoint counts other `DeferSuspensions` items | `start_checkpoint` resets their set, and the resulting flag is in `State::encode`. |
| A log of formats 2 to 4 replays differently | The item has no effect there, and without the flag each predicate is the former one. |
| A quorum is weaker | Tolerated voters stay in its denominator. |
| Notices in turn leave a roster that needs a tolerated voter | The tolerance is computed without the voters that gave notice. |
| The limit on uncertified events stops an election | Lemma 6 uses only the events that the limit exempts. |
| A member has voters carry `DeferSuspensions` | They carry only runs and proofs. |

Two costs remain. Crowding is inferred from frames that nothing authenticates, so any station in range can make a quiet group defer. And the lost slack is real: with 2 of 13
tolerated, 3 further kills left a payment pending until one returned. A roster of 11 would have kept its quorum.

## Runs

The processes shared a contended channel of 2 Mbit/s and 20% loss with four kitties of 12 from `huddle-bench run`.

| Run | Result |
| --- | --- |
| 90 simulations of five groups of 7 to 19: tolerated voters, then sleeps, leaves, kills, wipes, rollbacks and joins | All converged, with no violation or pending payment |
| A kitty of 13 with two silent voters: sleeps in turn to below a quorum, wakes, seven sleeps at once, leaves, a dissolution | Every balance was right. Payments were pending only without a quorum. |
| The same with a restore, moves with and without `retire-device`, a returning old device, and kills in turn down to 4 (before the changes to catch-up) | Likewise |
| `sleep` among 12 voters | Exit status 4 in 22 of 22, also at 206cd8ce; 0 of 11 after the fix |
| Stalls of 2, 3, 4 and 7 staff whose till is killed and restarted | All 72 purchases were paid, and `settle` gave their sum. |
| A block list of 600 tickets on the till only | Both other staff had it within 20 s, and the failover stall refused all three listed tickets that were tried. |
| A refund, then `wake` at once | The ticket showed it in 15 of 15. |

## What is slower

These are simulations of five groups at 0.1 transfers/s on the same channel. Neither cause was traced.

| Scenario | 206cd8ce | 0f882d9f |
| --- | --- | --- |
| 14 members, `asleep_ratio = 0.25`, `hourly_ratio = 2`, 300 s, seeds 1 to 6: median; p99 | 381 to 404; 777 to 1,012 ms | 439 to 463; 931 to 1,196 ms |
| Its airtime | 0.100 to 0.126 | 0.080 to 0.106 |
| 13 members, of which 3 are killed for 20 s every 40 s, 200 s, seeds 1 to 3: arrival's median; maximum | 3.0 to 3.3; 7.0 to 8.2 s | 3.8 to 4.6; 8.6 to 10.1 s |

On seed 1 of the latter, returners fetched three times as many events. Most of that difference was present before the changes to catch-up.

On processes, the first payment of the first suspended voter to restart in an idle kitty took 2.5 to 9.8 s in 8 rounds, and 3.1 to 9.3 s at 206cd8ce. The next two took 1.0 to 2.6 s.
Once, `pay` to a member that had joined meanwhile therefore failed with the retryable `not_caught_up`.
