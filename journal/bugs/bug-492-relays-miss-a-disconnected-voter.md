# Bug 492: non-voters do not relay for a disconnected voter

**Found by** CI: `scenario_7200394_converges` failed after unrelated changes drew its runs again. Release 0.4.0 has the bug.

**How it showed.** Over two hops, suspensions left only non-voters and a withholding cheat between one needed voter and the others. Each roster change took up to 25 s,
and three members were still resuming 90 s after the load.

**Causes.** A non-voter repeats events for a voter that reports no path to their creator ([bug 430](bug-430-stuck-campaign-runs.md)). A trace of the reports showed two gaps.

| Cause | Fix |
| --- | --- |
| A voter that cannot create an event reports outside a turn. Its neighbors then recorded it as a non-voter, and stopped relaying the events that it needed. | Such a report counts if its sender is in the roster and reaches no quorum. |
| Two voters that had lost their path to a third incremented each other's hop counts. Those took 20 s to reach 15, which means no path. | A count above the number of voters also means no path. |

No message changes.

| Build | Runs that did not converge, of seeds 7200394 to 7200793 |
| --- | --- |
| 0.4.0 | 3 |
| `8a27bed` | 7 |
| `8a27bed` with the fix | 2 |

These counts are too small to prove a difference. Seed 7200394 now ends at 74 s, and with only the first fix at 98 s; its limit is 106 s. With only the second fix, seed 7200428 still failed.
The fix changed no latency, formation time or airtime of 40 members over three hops (5 seeds) or of `walk_up` (3 seeds). Nothing was run on real processes.

**Cost.** Non-voters of a small group over several hops send more copies. That airtime was not measured.

**What remains.** Seeds 7200549 and 7200723 still miss the limit, and roster changes in seed 7200428 still take about 18 s. They were not traced, and stay under bug 430.

**Tests.** `scenario_7200394_converges` fails without the fix. `voter_without_a_reachable_quorum_gets_relays_after_a_report_outside_a_turn` and
`hop_count_above_the_voter_count_means_no_path` cover the two rules.
