# Bug 2602: after many changes of staff, no customer could pay

- **Found by** the core tester, a model, on real processes.
- **Symptom.** After 18 to 26 changes among 1 to 16 staff, each purchase stayed pending with "The stall is not answering". Nothing was charged.
- **Cause.** The whole chain from the founder went into one `Frame::Open`, and a frame holds 8 KiB. The voter dropped it with the other answers of its batch.
- **Fix.** A larger proof goes in `Frame::RosterPage`s of 4 KiB, one per 60 ms, apart from the answers. The customer keeps its pages across repetitions. It does not ask for single pages, because a voter on 0.5.0 would drop a query with a new part. A receipt needs the whole chain, so the customer cannot skip its start.
- **Test.** `printed_code_pays_after_fifty_changes_of_staff`.
- **Cost.** Each new customer of such a stall costs the whole chain in airtime, until `stall reopen`. A customer on 0.5.0 still cannot pay there. The limit is now 1 MiB.
