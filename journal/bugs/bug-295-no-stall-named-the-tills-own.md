# Bug 295: no stall named a till's own earlier stall

- **Found by** a tester of the fix, a model.
- **Symptom.** A till dissolved A, joined the vendor's later counter B as staff, and ran `stall open`. Without A's statement, `settle` paid 0 of 40.00 with
  status 0, and `reissue` issued 50.00 of a remainder of 10.00.
- **Cause.** The fix of [bug 285](bug-285-new-stall-named-no-predecessor.md) ranked A and B by creation time alone.
- **Fix.** A chain with a stall that the device founded, or whose vote it took over, ranks first, even if B has ended.
- **Tests.** `new_stall_names_the_tills_own_stall_and_not_a_later_counter`. `staff_continue_the_stall_that_they_took_over_and_not_an_earlier_one` guards the
  handover.
- **Limit.** A stall names one predecessor, so B's statement must come from B's till. A takeover counts only while the device has that stall's store.
