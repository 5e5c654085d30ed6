# Bug 2651: a top-up was paid back in another currency

- **Found by** the operator's tools tester, a model, in release 0.5.0.
- **Symptom.** 2000 JPY was paid for 20.00 EUR.
- **Cause.** An unused top-up was credited to an account of its stall.
- **Fix.** It is paid back in its own currency.
- **Test.** `unused_top_up_is_paid_back_in_its_own_currency_whatever_its_group`.
- **Cost.** None.
