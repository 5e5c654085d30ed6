# Bug 120: backfill falls behind at peak load (open)

- **Found by** the six-hour simulation of release 0.1, after which no member held the whole log.
- **Symptom.** With 80 members, 150 transfers/s and a tenth asleep for 15 s on average, the median voter lacked 2,644 entries after
  300 s and 5,185 after 480 s. 10 voters still held the whole log. Reads across the gaps fail, and no entry is lost.
- **Cause.** Every record is missed by some sleeper, so backfill must carry at least the group's 150 records/s. It has about 1% of the
  channel, and the group runs one query at a time, with seconds between them.
- **Failed attempt.** Four times the guaranteed airtime left a median of 1,748 after 300 s, and 26 complete logs instead of 20 (one seed).
  The gaps still grew, so the guess that airtime alone is the limit was wrong. The change was dropped.
- **Not tried.** Concurrent queries, or one stream that repeats the recent log for all sleepers. Either takes airtime from ordering.
- **Test.** `backfill_keeps_up_with_sleeping_members_at_peak_load` is expected to fail. Its 30 members lacked 52,715 entries in all after
  90 s, and 110,429 after 180 s.

## After restores in a large group

`restored_stores_among_56_honest_members_converge_within_the_drain_limit` is expected to fail: the last restored member holds the log 124 s after the load ends.
In its trace no page arrived for 48 s, while the group ordered its backlog. The idle group then needed 50 s more. Each catch-up had left a gap of its own,
some of one to three records, and each gap takes a query. An overheard query also holds a member's next one back for 4 s, however soon it is answered.
Fetching adjacent gaps together, and ending that wait with the answer, are untried.
