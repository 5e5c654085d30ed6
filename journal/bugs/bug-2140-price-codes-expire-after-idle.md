# Bug 2140: new price codes expired within seconds after an idle period

- **Found by** the stall tester, a model.
- **Symptom.** After 11 idle minutes, two of four new codes were rejected as `price_code_expired`.
- **Cause.** The ledger dates a paid code by the previous block, so the first payment joined an old batch, which the next one dropped.
- **Fix.** If the last block is over 30 s old, a sole voter orders one before it carries the payment. One of several voters does so before it shows a code. No ledger rule changes.
- **Failed attempt.** Holding the payment among several voters too made it lapse whenever ordering was slow, and eight tests of late sales showed that.
- **Cost.** One more block per code after 30 idle seconds.
- **Test.** `price_codes_that_are_shown_after_an_idle_period_stay_valid`.
