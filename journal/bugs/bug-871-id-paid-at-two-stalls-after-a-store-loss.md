# Bug 871: an id paid at two stalls of one vendor after a store loss

- **Found by** the device simulation.
- **Symptom.** A customer paid at one stall, lost or deleted its store, and repeated the id at a parallel stall of that vendor. It paid again.
- **Cause.** The vendor of a group without a store was not recorded. The node took such a group for the same vendor's only if the new stall replaced another.
  The id was also recorded only after the submission was acknowledged.
- **Fix.** The [device store](../device-store.md) records each group's vendor, and a purchase's id is synced before the engine can send it.
- **Test.** `id_from_a_lost_store_is_refused_at_the_stalls_of_its_vendor_only`.
- **Limit.** The old guess remains for groups that were deleted under release 0.4.
