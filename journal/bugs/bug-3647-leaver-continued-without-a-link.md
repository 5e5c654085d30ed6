# Bug 3647: a member that had left continued the kitty, and nobody learned of it

- **Found by** the client tester, a model, on real processes.
- **Symptom.** Ben left, continued the kitty and recorded what Ann owed there. Her sum of the old group was final.
- **Cause.** A closed account signs no link. Neither does a sleeper whose signed `Leave` is ordered before it wakes.
- **Fix.** `continue` founds a group only if the device can still sign a link in some group of the kitty. A leaver can while ordering has stalled, or while it sleeps with its `Leave` unsigned.
- **Not chosen.** The log would take a closed account's link as a rejected record. But the node would have to turn its radio on again, and have its archived account revived.
  Signing the link before the group exists would leave the kitty provisional for good after a crash.
- **Test.** `leaver_continues_only_if_its_link_reaches_the_earlier_group`.
- **Cost.** A member that has left must join again to continue the kitty.
