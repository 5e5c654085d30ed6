# Bug 429: a flooding third stops the group

**Found by** the scenario `flood`. **Still open for latency, and for the limits of the liveness argument.**

**How it showed.** With 26 of 80 voters flooding, no block ended.

**Cause and fix.** [Floods](../floods.md) has both. With them and 12 flooders of 40, three seeds had a p99 of 20 to 24 s, and a fourth did not converge on one build.

`flood` still converged on none of seeds 1 to 3. Traces of it and of campaign seed 44700077 (13 fork bombs among 56, stuck for 900 s) showed four more causes.

| Cause | Fix | Test |
| --- | --- | --- |
| A needed voter dropped the gap for a flooder's event that others had cited, because the answers were queued. A stalled group makes no new citation, and answers to summaries omit flooders. | Each probe renews the awaited gaps, and a node with a backlog drops none. | `a_cited_event_of_a_flooder_is_pulled_again_after_all_pulls_were_lost` |
| A suspended flooder took no turns and lost its mark, and the limit on marks shrank with the roster. Its requests then occupied every server. | During a flood every member's messages count and are limited. The limit on marks follows the members. | `suspended_flooders_stay_marked` |
| A fork bomb sends only turns, so nobody limited its own rate, and symbols queued for seconds. | An exposed forker's turns count as messages. | `turns_are_a_flood_only_if_their_sender_is_a_forker` |
| Stalled voters synced each other's uncited events of flooders and forkers. | A server omits them. | `event_of_an_avoided_voter_is_uncited_unless_another_voter_descends_from_it` |

The first fix alone changed nothing measurable; the other three were measured together.

| Scenario | Before | After |
| --- | --- | --- |
| `flood` | 0 of 3 seeds converge | 5 of 5, with a p99 of 24 to 47 s |
| 13 of 40 flood at 500 kbit/s | 1 of 5 | 3 of 3 (`a_third_of_the_voters_cannot_stop_the_group_by_a_flood_of_messages`) |
| Campaign seeds 44700077 and 44700059 | Stuck | The first scenario converges on 3 of 3 other seeds, and the second 54 s after its load. |

**Cost.** During a flood, a member without a vote sends messages at half of the flooders' threshold at most. A forker that forges another member's address can have it marked, as a flooder could before.

**Failed attempts.** Pulls at most once per period during a flood, no sync probes during one, and half the turns' share for a stream: none gave a clear gain on 3 to 5 seeds.

**What remains.** With 26 of 80 running `fork_bomb`, two seeds converged 43 and 65 s after the load. With [the estimate of the transport's queue](../transport-queue.md) seed 1 takes 13 s,
and the p99 of `flood` is about 10 s. No fix was tried for the
[limits on live events and on an election's length](../../docs/safety.md#limits-of-the-liveness-argument).

**Tests.** `a_third_of_the_voters_cannot_stop_the_group_by_a_flood_of_forks` allows 25 s.

**Later runs.** `flood` converged on seeds 5531 to 5533 at `cdc6b28`, and on 5561 with the later fixes of bug 426, with a p99 of 19 to 56 s. At `1f7a073`, 13 flooders of 40 at 500 kbit/s stall seed 3,
with 4,113 transfers pending 60 s after the load. The checker reports that a third of a roster was dishonest, so an honest voter had been suspended: [bug 478](bug-478-flooders-stall-a-roster-after-a-suspension.md).

## Four flooding customers

- **Cause.** A voter queued its replies to all clock queries under one recipient, `Requesters`, whose queue holds 8. Replies to a flood displaced those to a paying customer, which cannot sign a
  purchase without a quorum's. The customers sent 117 queries for 14 payments. A flood of pings did no harm, because each sender has its own queue.
- **Fix.** These replies are queued by the address of the query.
- **Test.** `several_flooders_delay_no_other_customer_by_seconds`, whose flooders make no payment. Without the fix its slowest payment takes 8.8 s.
- **Open.** `several_flooders_delay_no_payment_by_seconds` is still expected to fail. Four of its six paying customers are the flooders themselves, and a flooder's own query competes with its flood.
  Its median fell from 2.3 to 1.0 s, and its slowest payment takes 7.0 s instead of 5.6.
- **Not changed.** Confirmations of a handover share the queue of `Requesters` with each other.
