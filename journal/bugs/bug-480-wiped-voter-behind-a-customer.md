# Bug 480: a wiped voter that hears only a customer cannot pay

**Found by** a tester of the fix of [bug 427](bug-427-groups-do-not-form.md), a model. It also shows before that fix.

**How it showed.** On real processes, one of two voters lost its store and joined again with only a customer in range. It was current after about 8 s,
but stayed in `catching_up` with 2 missing entries and a pending payment for all 140 s. It paid 2 s after a voter came into range.

**Cause.** The request waits for the account's missed entries, which may hold its id. Backfill reaches only neighbors, and a customer
fetched no records from before its join.

**Fix.** After two failed backfill queries the voter already asked all voters what they hold, and those messages are relayed. A customer that hears a reply
with records that it lacks now runs backfill for 20 s, and serves them like any neighbor. No message changes. The customer needs release 0.4.1.

**Result.** In four runs on real processes, with two or five voters, the wiped voter paid after 36 to 51 s. `busy_stall`, `walk_up` and stalls with
partitions, kills and wipes had the same latencies and airtime as in 0.4.0, on four seeds each.

**Cost.** Every customer that hears the reply fetches and stores records, also one that is not on the voter's path. Replies are not signed, so a member that
forges a voter's address can cause that too.

**Tests.** `wiped_voter_pays_through_a_customer`, `customer_runs_backfill_only_for_a_wiped_voter_that_hears_no_voter`.
