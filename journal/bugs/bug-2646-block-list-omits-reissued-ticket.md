# Bug 2646: the block list omitted a reissued ticket

- **Found by** the operator's tools tester, a model, in release 0.5.0.
- **Symptom.** The lost ticket paid 50.00 at a later stall, beside its replacement.
- **Cause.** `reissue` printed the block, and did not record it.
- **Fix.** It records the block whenever it prints it.
- **Test.** `reissue_records_its_block_whenever_it_prints_it`.
- **Cost.** A refused reissue reserves the ticket until its row is deleted.
