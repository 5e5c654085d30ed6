# Bug 1772: the device that generated a key pays an id again after a redirect

- **Found by** the device simulation, seed 104027726 at `e889bf9a`.
- **Sequence.** A second device imports the key and pays an id. The user repeats that id, without `is_new_id`, on the first device. The till goes out of range before it answers, and a standby redirects the purchase.
- **Symptom.** The failover stall applies it too, so the customer pays twice.
- **Cause**, from the trace and the code. `Order::may_be_foreign` is set only under an imported key. The device that generated the key does not know that it was copied.
- **Possible fix.** Treat every id without `is_new_id` as foreign at a redirect. Each such purchase would then be withdrawn as `ambiguous_id` during a failover.
- **Status.** Open. `id_that_an_imported_key_has_paid_is_not_paid_again_after_a_redirect_of_the_first_device` is expected to fail.
