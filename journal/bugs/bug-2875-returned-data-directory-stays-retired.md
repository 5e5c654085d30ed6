# Bug 2875: a data directory that moved back could leave the device retired

- **Found by** the second stall tester, a model.
- **Symptom.** After the third move, `collect` got no answer. No release had this fault.
- **Cause.** A move was inferred from new rows in the export, and a move may bring none.
- **Fix.** Each retirement raises a counter in the export.
- **Cost.** One row.
- **Test.** `retired_device_signs_no_challenge_until_its_data_directory_moves_back`.
