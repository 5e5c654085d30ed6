# Bug 701: a customer's file hid a missing statement

- **Found by** the operator tester, a model.
- **Symptom.** A vendor had handed in nothing, and the directory held another customer's receipt or `ticket evidence`. `settle` paid 0 of 40.00 with status 0,
  and `reissue` issued 50.00 of a remainder of 10.00.
- **Cause.** Any file of a stall counted as its statement, although a customer's ends at that customer's last visit. Reopened, parallel and registered stalls had the same mistake.
- **Fix.** A listed vendor needs a statement that its staff exported, and each expected stall needs such a statement or a closed one. The other files are still paid.
  `settle` names the vendor or stall with status 3, and `reissue` refuses.
- **Cost.** A stall whose staff lost every store would have stopped all reissues for good, so `reissue --lost-stall` accepts its customers' files. `settle` keeps naming it.
- **Limits.** An old statement of the staff still counts, as does one that names no exporter (0.1.0), or that of a voting ticket holder.
- **Tests.** `tests/evidence/missing_statements.rs` in `huddle-settlement`.

## Ticket evidence of a staff device

- **Found by** the tester of the stall fixes, a model.
- **Symptom.** A staff member's purchase was refunded, and it saved `ticket evidence` after a later sale of 40.00. With only that file, both symptoms above returned.
- **Cause.** The evidence is a statement from the time of the refund, and its exporter is staff.
- **Fix.** The node marks the evidence that it exports, including what an earlier release stored. A marked file is a customer's file unless it is closed.
- **Limit.** A file that a node of 0.4.0 or earlier exported has no mark, and counts as an old statement of the staff.
- **Test.** `ticket_evidence_of_staff_counts_as_the_statement_only_if_it_is_closed`.

## The closing statement of former staff

- **Found by** the same tester.
- **Symptom.** Staff left and bought as a customer. With only that device's closing statement, `settle` pays the sales but exits with status 3, and `reissue` refuses. 0.4.0 accepted it.
- **Cause.** The state holds only an account's last role.
- **Fix.** In version 5 a file is the vendor's exactly if the vendor's key signed it, and a store keeps that key after a leave. See
  [final statements](../final-statements.md).
- **Limit.** Files of older groups keep the rule by role. A device that deleted the stall before it returned as a customer has no key.
- **Tests.** `file_is_the_vendors_exactly_if_the_vendors_key_signed_it` and `closing_statement_of_former_staff_that_is_a_customer_has_the_vendors_signature`.
