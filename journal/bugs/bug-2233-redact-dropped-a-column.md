# Bug 2233: `issuer redact` and `payout` dropped columns silently

- **Found by** the tester of library assumptions, a model, on real processes.
- **Symptom.** One address `huddle-tickets@fair.example` removed the column `email`. A vendor's columns `vendor`, `currency` and `group` did not reach the payouts.
- **Cause.** The bare prefix counted as a secret, and all kinds of file shared one list of issued columns.
- **Fix.** A secret needs a colon, an escape or a long encoded run after the prefix, and each omitted column is named. The issued columns depend on the file's kind, and a colliding title gets the prefix `input_`.
- **Test.** `redact_omits_only_columns_with_a_secret_and_names_them` and `vendors_columns_reach_the_payouts_whatever_their_names`.
