# Bug 282: a new form repeated a payment that became final behind it

- **Found by** the clients tester, a model.
- **Symptom.** A second Pay form, opened while 60.00 was pending, paid again with no question once the first was final. Release 0.3.0 does so too.
- **Cause.** The browser counted a submission as confirmed when the node accepted it.
- **Fix.** A form also asks about the submissions that its screen had not listed as final when it opened. The screen reads its rows again if the balance moved meanwhile,
  so that it does not list a payment as pending beside a balance that includes it.
- **Test.** `partial-views.test.js`: "a payment that becomes final behind a new form…".
