# Bug 2208: an unspent top-up was paid to nobody

- **Found by** the payouts tester, a model, in release 0.5.0.
- **Symptom.** 50.00 of 70.00 was paid, if the top-up's group let ticket holders vote or had no file.
- **Cause.** Listed top-ups were credited only while the sales of a collected stall were restated.
- **Fix.** `top_ups.rs` starts from the list: each top-up is in a settled account, is paid back or is reserved. Its group needs a final statement.
- **Test.** `unused_top_up_is_paid_back_in_its_own_currency_whatever_its_group`.
- **Cost.** An unused top-up is in the payouts and totals, and no longer in `groups.csv` and `accounts.csv`.
