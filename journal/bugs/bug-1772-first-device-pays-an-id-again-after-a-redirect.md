# Bug 1772: the device that generated a key pays an id again after a redirect

- **Found by** the device simulation, seed 104027726 at `e889bf9a`.
- **Sequence.** A second device imports the key and pays an id. The user repeats that id, without `is_new_id`, on the first device. The till goes out of range before it answers, and a standby redirects the purchase.
- **Symptom.** The failover stall applies it too, so the customer pays twice.
- **Cause.** `Order::may_be_foreign` was set only under an imported key. The device that generated the key does not know that it was copied.
- **Fix.** Every id without `is_new_id` may be foreign, on every device. A redirect withdraws such a purchase unsigned as `ambiguous_id`, unless it has a price code. That replaces the case in which an imported key waited for the till to return.
- **Cost.** `buy --id`, `pay` at a visited stall, and clients that omit `is_new_id` no longer fail over. In an audit run whose ids are half chosen (`--members 8 --staff 2 --seed 1 --faults fail_over move_customer_key`), the failover stall made 13 sales, and 25 of 82 ids were withdrawn as `ambiguous_id`.
- **Not changed.** Without a redirect, only an imported key asks the stall whether its index is complete before it signs. So the first device can still repeat, at a returned till, an id that a second device has paid at the failover stall (see bug 271; from the code, not reproduced). Asking on every device would add a round trip to each chosen id, and refuse all of them at a stall that has had a failover.
- **Tests.** `redirect_withdraws_an_id_that_a_second_device_has_paid`, and the seed in `id_that_an_imported_key_has_paid_is_not_paid_again_after_a_redirect_of_the_first_device`.
