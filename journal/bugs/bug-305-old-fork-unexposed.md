# Bug 305: a fork was not proven if it was old or preceded a restart

- **Found by** a model, in the documents' limits.
- **Cause.** Headers were kept in memory only, and only each voter's last 256 or fewer.
- **Fix.** Headers are stored in batches with each checkpoint. Beside the last 8 batches, a node keeps the four around each
  time at which a voter fell silent or the node itself lost contact, up to 24 in all. A partition's length then does not matter.
- **Test.** `fork_is_exposed_after_a_long_partition_and_a_restart_of_every_member`.
- **Rejected.** Keeping every header: about 100 bytes for each of a large group's millions of events exceeds the disk quota.
- **Cost.** At most about 3 MB of memory and of disk per group. Further losses of contact displace the oldest batches.
