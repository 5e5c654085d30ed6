# Bug 810: a new purchase of another amount got `already_paid`

- **Found by** a tester, a model, under load, after a kill.
- **Symptom.** The code read as if this purchase had been paid. An earlier one of another amount had been.
- **Cause.** One reason served every purchase that was pending together with an applied one.
- **Fix.** The reason is `already_paid` only if the payee, amount and reference are equal, and otherwise `earlier_purchase_applied`. The purchase is still refused,
  because a customer who retypes an order may change it.
- **Test.** `second_attempt_reads_already_paid_only_if_it_repeats_the_applied_purchase`.
