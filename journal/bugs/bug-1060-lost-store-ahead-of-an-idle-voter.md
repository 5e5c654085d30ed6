# Bug 1060: a renewal never started if the lost store was blocks ahead of an idle voter

- **Found by** the device simulation, seed 77006370 of release 0.5.0.
- **Symptom.** In a group of two, a member left out of range and then moved its store. It showed `renewal_needs_all_voters` for good.
- **Cause.** Its unsent events had ended two more blocks. A lost store takes no turns, and the idle voter ignored the tips of an announcement at another height.
- **Fix.** A voter also requests the tips of an announcement from a later height.
- **Test.** `renewal_completes_if_the_moved_store_is_blocks_ahead_of_an_idle_voter`.
  Its first form passed without the fix. The fault needs a unicast medium, and a new device whose first summaries are lost.
