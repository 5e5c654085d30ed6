# Bug 2216: missing sale requests prevented the final batch

- **Found by** the payouts tester, a model, in release 0.5.0.
- **Symptom.** The till was lost before its standby had the signed requests. No option gave a final batch.
- **Cause.** As in 2213, and the value of those sales was not reserved.
- **Fix.** The sales index gives each one's sources and net amounts, which are reserved. The rest of a ticket that a missing account used is reserved too. `reissue` issues the rest once the stall is lost.
- **Test.** `sale_without_its_signed_request_is_reserved_until_a_file_has_that`.
- **Cost.** One hash per ticket and incomplete stall.
