# Bug 2602: after many changes of staff, no customer can pay

- **Found by** the core tester, a model, on real processes. It is open, and no fix has been tried.
- **Symptom.** After 18 to 26 changes among 1 to 16 staff, each purchase stays pending with "The stall is not answering". Nothing is charged. `stall reopen` starts a new chain.
- **Cause.** `build_proof` puts the whole chain from the founder into one `Frame::Open`, and a frame holds 8 KiB. The voter drops it with the other answers of its batch.
- **Proposed fix.** Send the proof in pages, apart from the answers. A higher limit would only move the threshold. A receipt needs the whole chain, so the customer cannot skip its start.
- **Test.** `printed_code_pays_after_fifty_changes_of_staff` is expected to fail.
