# Bug 265: with a clock one hour off, the wallet paid twice with no question

- **Found by** the clients tester, a model, with the till's clock behind or the browser's ahead: a lost response, a reload and a new form.
- **Cause.** The check ignored entries older than an hour, and computed their age from the browser's clock and the group's time.
- **Fix.** Age no longer counts. A form asks if the newest like payment was never confirmed to this browser. Older ones do not count, because
  each would otherwise cause a question of its own.
- **Cost.** After a restart of the node, or a payment by another client, the first like payment asks however old the earlier one is.
- **Tests.** In `retries.test.js`: "a lost purchase is named if the till's clock is off by a day", the same for the browser's, and "only the
  newest like payment is asked about".
