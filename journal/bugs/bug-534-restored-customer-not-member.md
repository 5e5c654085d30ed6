# Bug 534: after a restore from before its `leave`, a customer's `buy` failed as `not_member`

- **Found by** the clients tester, a model. No money was lost, but the id was used up.
- **Cause.** The node decided by the restored ledger that it needed no join.
- **Fix.** A restored customer that is not current stores the join. The engine sends it if the ledger turns out to show a leave, and
  otherwise drops it.
- **Test.** `restored_customer_rejoins_if_its_lost_store_has_left`.
