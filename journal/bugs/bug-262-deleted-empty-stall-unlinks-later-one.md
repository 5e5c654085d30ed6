# Bug 262: after an empty stall was deleted, the next one named an older stall

- **Found by** the tester of the money fixes, a model; no release had it.
- **Symptom.** A till ran A, B without a sale, and C, and deleted A and B. D named A, so without C's statement `settle` paid 6.00 of 46.00 with status 0.
- **Cause.** The fix of bug 253 removed B's record although C names it. A then had no successor either, and a lost store took precedence. A stall that 0.3.0 deleted
  leaves the same gap.
- **Fix.** The record becomes a tombstone, which counts while a stall names it. Across a gap, a stall that follows a missing record takes precedence, then a lost store, then
  the latest creation time.
- **Tests.** `deleting_an_empty_stall_keeps_its_successor_the_latest` and `new_stall_names_the_latest_one_across_missing_records`.
- **Cost.** The small file of an empty stall stays.
- **Rejected.** Keeping the record unchanged while a stall names it: once that stall is deleted as empty too, the next would name a stall that has no statement.
- **Limit.** A record has no time, so after several gaps from 0.3.0 a lost store behind one of them precedes a later intact one.
