# Bug 464: backfill repeats one query for good

**Found by** a developer, a model, in the trace of a simulated member that had lost its store among cheats. Release 0.3.0 has the same code.

**How it showed.** The member accepted the answer to one query 277 times in 60 s, and fetched no page. A restored member therefore stayed in `catching_up`, and a joiner never got the earlier log.

**Cause.** Two checkpoints with no record executed between them leave adjacent gaps. `find_unlinked_gap` took the end of the first for a held record. That record was missing, so the second gap
counted as unlinked whatever nodes arrived. If the gap exceeds a page, that query precedes all pages. No cheat is needed, but forged anchors make a second checkpoint likely.

**Fix.** The search skips all adjacent gaps from position 0.

**Test.** `adjacent_gaps_at_the_start_of_the_log_need_no_link`. It was not reproduced on real processes.
