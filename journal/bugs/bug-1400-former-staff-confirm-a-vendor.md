# Bug 1400: former staff confirmed a vendor whose till had a later stall

- **Found by** reading the code.
- **Symptom.** Staff of the first day exported its closed stall after the event. The till had opened a second stall and was lost, and `settle` called that stall's sales final leftovers.
- **Cause.** Any device with the vendor's key confirmed the whole vendor.
- **Fix.** Each device that opened a known stall must answer the challenge, unless the operator declares its last stall lost.
- **Test.** `answer_of_former_staff_does_not_replace_that_of_the_till`.
- **Limit.** A device whose first stall is in no file is unknown, so it is not asked. For the same reason such a device may open a stall that accepts a reissued ticket.
  Nothing can reach a device that nobody knows; the replacement carries the block to that stall, and the loss is at most the reissued amount.

The limit's test, `reissued_ticket_is_refused_by_a_stall_that_no_file_names`, is expected to fail.

Checked by the referee, a model: the argument holds for a device that has only scanned the vendor's text, unless the operator must countersign every new stall.
It does not hold for voting or former staff, or for the standby of a lost stall, whose keys are in the statements. They must answer since the fix of [bug 1810](bug-1810-named-staff-need-not-answer.md).
