# Bug 1420: a second device missed the refund of a repeated id

- **Found by** the customer tester, a model. No release had it.
- **Symptom.** A device with only the key repeated a paid id, and showed it with no refund. Without funds for it, the device refused it as `ticket_exhausted`.
- **Cause.** The result of a repetition holds no refunds, and only a signed request could get it.
- **Fix.** The device polls the purchase, as in [bug 1214](bug-1214-withdrawn-id-misses-other-devices-payment.md): after a repetition, on each `wake`, and before it refuses a chosen id for lack of funds.
- **Test.** `second_device_shows_the_refunds_of_a_repeated_id_with_or_without_a_ticket`.
