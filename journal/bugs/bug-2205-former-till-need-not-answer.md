# Bug 2205: `reissue` needed no answer from a former till

- **Found by** the payouts tester, a model, in release 0.5.0.
- **Symptom.** The till handed over, and sold 30.00 at another stall. The replacement was 50.00 instead of 20.00.
- **Cause.** A founder counted as having answered once any copy showed the block.
- **Fix.** That shortcut is deleted. A founder that has left counts as former staff, so a lost stall does not exempt it.
- **Test.** `former_till_must_answer_a_reissue_also_if_its_stall_is_lost`.
- **Cost.** The till's own statement is always needed.
