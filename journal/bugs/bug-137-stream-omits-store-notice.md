# A stream did not report a renewal's notice

Found by the developer of the rollback counter, a model. A test waited on the update stream for a `store_notice` that `huddle status` already showed, and timed out in 4 of 12 runs.

**Cause.** A step of a renewal sent no notification, and the stream ignored a status that differed only in its notice.

**Fix.** Both report a change of the notice.

**Test.** `restarted_voter_vouches_for_a_member_on_a_new_device_after_confirm_device`, on real processes.

**Cost.** A few more status lines during a renewal.
