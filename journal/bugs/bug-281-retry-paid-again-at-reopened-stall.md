# Bug 281: a retried purchase was paid again at the reopened stall

- **Found by** the clients tester, a model.
- **Symptom.** A purchase of 9.00 was final, the client had not read that, and staff reopened the stall. A retry with the new code took 9.00 more, with the same
  `--id` or from the wallet. Release 0.3.0 does so too.
- **Cause.** Only a pending purchase was looked for at the vendor's other stalls.
- **Fix.** `pay_stall` refuses, as `ambiguous_group`, an id that is applied, signed or lost with its store at another stall of the vendor. It now records its ids outside
  the store. A superseded purchase fails before that check, so its id can be used again. The wallet searches those stalls and the replaced one before it pays.
- **Tests.** `id_that_paid_a_stall_is_refused_at_its_replacement_but_not_at_another_vendor`, and `partial-views.test.js`: "a reopened stall's form checks…".
- **Cost.** The vendor of a deleted or lost store is unknown, so a reopened stall refuses the ids of all such stores. If the replaced stall's store is gone, the wallet's
  first purchase at the new one waits 5 s and asks.
- **Limits.** Of the stalls without a store, the wallet knows only the direct predecessor. Stalls without a vendor identity are unrelated. `Group::submit` names its group,
  and does not check ids in others.
