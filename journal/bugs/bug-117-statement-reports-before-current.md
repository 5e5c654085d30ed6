# Bug 117: a restarted node's statement and requests ran ahead of its status

- **Found by** the clients tester, a model.
- **Symptom.** Next to one stale member, the status kept 19 entries while the statement had 20 of the 21 that were final.
- **Cause.** Both queries read the ledger, not the reported state.
- **Fix.** The reported state includes the open requests. A returning node builds its statement before its first input, and answers
  with that until it is current, at the cost of one export per return.
- **Options not built.** An error would leave a group without a quorum with no statement. Withholding entries from a stall's file
  would cost the vendor the sales that staff fetched after the till died, so that file stays complete and only its summary waits.
- **Test.** `statement_and_requests_keep_the_stored_prefix_next_to_a_stale_member`.
