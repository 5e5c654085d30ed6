# Bug 2872: `collect` silently skipped a stall that continued on a retired device

- **Found by** the second stall tester, a model.
- **Symptom.** A sole till sold after `retire-device`, and closed. `collect` exited with 0 and lacked the stall. No release had this fault.
- **Cause.** A retired device left each ended stall to its successor.
- **Fix.** The retirement lists the groups that move. The device hands in any other, and `collect` reports that the statement signs no challenge until `confirm-device` has run.
- **Cost.** One manual step, because a retired device may not know its vendor's later stalls.
- **Test.** `stall_that_continues_on_a_retired_device_is_reported_until_it_is_collected`.
