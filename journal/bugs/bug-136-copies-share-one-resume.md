# Two copies of an unconfirmed store shared one `Resume`

Found by the developer of the rollback counter, a model, in the code. A suspended member upgrades from 0.1.0, and its store is copied while its `Resume` is pending.
On another device the copy passes as intact, so both take the voter id that follows that `Resume`.

**Cause.** Any unconfirmed store got a first counter on a device without one, whatever it had signed since the upgrade.

**Fix.** Only a store that has recorded nothing since the upgrade gets one. Any other is unverified there.

**Test.** `unconfirmed_store_and_its_copy_on_another_device_do_not_share_the_id_of_one_resume`. The model check now also starts from a store of format version 2, and finds
the fork under the mutation `AdoptUnconfirmedStore`. It was not run on real processes.

**Cost.** None.
