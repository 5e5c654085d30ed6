# Bug 971: a fast clock makes leftovers final too early

- **Found by** reading the code.
- **Symptom.** A till whose clock is hours ahead saves a closing statement before the event ends, and the statement passes `--ended-at`. If the vendor then opens another stall and hands in nothing of it,
  `settle` calls that stall's sales final leftovers.
- **Cause.** The exporting device's clock dates the statement.
- **Fix.** `settle --challenge` replaces `--ended-at`: the statement must sign a nonce that the operator created after the event. `reissue` had the same cause in its limit of one hour,
  and now requires that the device holds the ticket's block, which its later stalls inherit.
- **Rejected.** A time that the operator or a collector signs: that clock can be fast too.
- **Tests.** `export_by_a_fast_clock_does_not_make_the_leftovers_final`, in the library and on real nodes, and `reissue_refuses_a_closing_statement_without_the_block`.
