# A renewal that could not happen was reported as running

Found by the ordering tester, a model. The notice said "All have answered" for good, or two restored voters called each other missing.

**Cause.** The refusal of a cut was only logged. Restored stores did not serve each other, so they stayed at different heights.

**Fix.** A voter announces its refusal, and every voter reports `too_few_intact_voters`. A restored store serves members that are behind it.

**Test.** `store_loss_at_any_time_of_a_leave_ends_in_a_recovery_or_its_refusal` and `restored_voters_at_different_heights_report_that_too_few_are_intact`.

The tester's script for two restored voters now often fails for a correct result. One of its backups is a single payment old, and the group recovers instead of
reporting a refusal: in 56 of 90 runs both voted again with all 81 payments, and the other 34 reported `too_few_intact_voters`. The counter repairs that store
if the payment took only one event of its voter: in ten further runs, the five that recovered had `engine_redone_commits` 1, and the five that refused had none.
With three payments after the backup, both voters reported the refusal in ten of ten runs.
