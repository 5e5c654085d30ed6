# A restored store of release 0.1.0 was trusted

Found by the tester of earlier leads, a model. A founder's early backup confirmed a deposit at a used position.

**Cause.** Such a store has no counter, and got one that matched.

**Fix.** It signs nothing until a quorum says that it knows of no later event under its id, or the user runs `huddle confirm-upgrade`.

**Test.** `version_2_backup_on_a_new_device_signs_nothing_under_its_old_id` and `only_voter_with_a_store_of_version_2_confirms_nothing_until_its_user_confirms_the_upgrade`.

**Costs and dropped attempts.** An only voter needs the command once. Treating every such store as lost would stop every upgraded group, and asking all voters would stop one with an absent voter. Backups of a whole quorum from one time still approve each other: they are the bytes of an ordinary upgrade at that time.
