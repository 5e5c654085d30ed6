# Bug 971: a fast clock makes leftovers final too early

- **Found by** reading the code.
- **Symptom.** A till whose clock is hours ahead saves a closing statement before the event ends, and the statement passes `--ended-at`. If the vendor then opens another stall and hands in nothing of it,
  `settle` calls that stall's sales final leftovers.
- **Cause.** The exporting device's clock dates the statement.
- **Open.** The operator has to date it: the statement must sign a value that the operator publishes after the event, such as a collector's nonce.
- **Test.** `export_by_a_fast_clock_does_not_make_the_leftovers_final` is expected to fail.
