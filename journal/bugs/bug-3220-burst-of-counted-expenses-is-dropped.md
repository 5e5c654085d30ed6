# Bug 3220: counted expenses beyond the first signed run were dropped

- **Found by** the kitty tester, a model, on real processes, in the fix of bug 2837.
- **Symptom.** Ann's `debts` counted 30 expenses from Ben's unordered events. Ben went, the others suspended both, and the closed kitty had 25.
- **Cause.** Every signed run started at the final nonce and ended at 1,000 bytes, and was left out if the event was full. A reader also kept only 64 entries.
- **Fix.** A voter's runs continue each other, and an expense waits for the event whose run reaches it. A reader keeps all runs of the events that it has counted.
- **Test.** `counted_expenses_that_exceed_one_run_outlast_their_events`.
- **Cost.** An expense after more than 1,000 bytes of unordered payments waits one event per 1,000 bytes. A burst repeats fewer entries than before.
- **Limit.** No run holds an entry that follows an unordered purchase or draw, or that does not fit into one event twice.
