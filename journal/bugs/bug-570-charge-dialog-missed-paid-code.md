# Bug 570: the Charge dialog missed a paid code

- **Found by** the clients tester, a model.
- **Symptom.** After an outage or a suspension of the page at a busy stall, a paid code stayed at "Waiting for the payment".
- **Cause.** The dialog searched only the newest 30 sales.
- **Fix.** It reads every sale since the code was made. At a gap it says that the code may be paid, and continues once the gap is filled.
- **Test.** `partial-views.test.js`: "the price dialog finds a payment…".
- **Cost.** One or two more local requests per refresh while the dialog is open.
