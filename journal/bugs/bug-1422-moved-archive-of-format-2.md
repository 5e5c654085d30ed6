# Bug 1422: a moved archive of format 2 let an id execute again

- **Found by** a developer, a model, by argument.
- **Symptom.** A backup that lacked an id moved to another device. Its group was of format 2, and a command with that `--id` executed again in the next group.
- **Cause.** A missing counter shows that an archive has moved ([bug 890](bug-890-id-check-trusted-a-stale-group.md)). Release 0.1 had no counters, so format 2 was exempt.
- **Fix.** Such an archive is `unsynced` too, until `huddle confirm-upgrade` says that the directory is the latest copy.
- **Limit.** A stall of format 2 has no vendor identity, so no later stall counts as the same vendor's.
- **Test.** `archive_of_format_2_refuses_chosen_ids_in_the_next_group_until_the_upgrade_is_confirmed`.
