# Bug 3603: `retire-device` on a full disk skipped its check, failed, and still retired

- **Found by** the tester of the core, a model, on real processes. Release 0.5.0 has it too.
- **Symptom.** The command fails with `storage_failed`. Once space is free the store gives up its vote, and with two of four voters the group stops for good.
- **Cause.** A halted node counted as holding no needed vote, although a storage fault can end.
- **Fix.** Its vote counts as needed. The command fails with `halted` before it changes any group.
- **Test.** `voter_with_a_full_disk_does_not_pass_the_check`. The tester's script passes.
