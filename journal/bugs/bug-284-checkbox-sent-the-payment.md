# Bug 284: checking "I want a second one" could send the payment by itself

- **Found by** a developer, a model, when "a stall code that becomes paid while its form is open is not paid again" failed under load.
- **Cause.** The form read the checkbox after its checks, so a tap on Pay counted as confirmed by a later tick.
- **Fix.** It reads the checkbox when it is submitted, and keeps the tick if the question is unchanged.
- **Test.** `partial-views.test.js`: "checking the confirmation during a form's checks…".
