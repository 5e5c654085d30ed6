# Bug 801: an unlisted ticket had a leftover

- **Found by** the operator tester, a model.
- **Symptom.** With a ticket list of 50.00, `settle` reported 1,000,030.00 of leftovers and exited with 0.
- **Cause.** `--tickets` only added unused tickets. Any ticket with the issuer's signature counted as sold.
- **Fix.** With `--tickets`, any other ticket's purchases are paid, the rest is `reserved`, and the exit status is 3.
- **Tests.** `unlisted_ticket_is_named_and_its_leftover_is_reserved`, `listed_key_with_another_value_is_unlisted`.
