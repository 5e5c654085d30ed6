# Bug 533: a lapsed purchase showed the previous order's green card

- **Found by** the clients tester, a model, with the till's clock 2 min ahead. With the customer's ahead, a paid order showed an earlier failure's red card.
- **Cause.** The card ordered a failure and an entry by two devices' clocks.
- **Fix.** A failed submission stores the length of the log, as `failed_at_log_length`, and the card compares positions. Failures that an
  earlier release stored have only their time.
- **Cost.** A new variant of a stored row.
- **Test.** In `retries.test.js`: "the card shows the latest purchase if the customer's clock is off", in both directions.
