# Bug 2816: a stall got the wrong commission rate

- **Found by** the tester of the settlement fixes, a model. Release 0.5.0 had the second case.
- **Symptom.** A founder's new stall got the rate that an old journal had for its other stall. The rate in the row of a vendor's stall was ignored if the vendor had any column.
- **Cause.** The founder's key was a fallback for every stall. A stall's row was copied only to a vendor without one.
- **Fix.** An old rate moves to the stalls of that batch. A vendor's stall's rate is the vendor's, and two that differ are refused.
- **Test.** `rate_of_release_0_5_stays_with_the_stall_that_had_it`, `rate_in_the_row_of_a_vendors_stall_applies_unless_the_vendor_has_another`.
- **Cost.** None.
