# Bug 1461: the wallet refuses to spend a top-up or refund at a stall that was removed from the list

- **Found by** the wallet tester, a model, in Chromium on real processes at `b916d4b0`.
- **Sequence.** A customer without a ledger spends its whole ticket at a stall. It redeems a top-up of 20.00 there, or the stall refunds the purchase.
  It chooses **More**, **Remove from the list**, and scans the stall's code again.
- **Symptom.** The wallet says "This device has no ticket with money left", and offers no form. With 1.00 left on each of the ticket and the top-up, it says
  "You can spend at most 1.00 EUR". The value is not lost: `huddle buy` pays 3.00 in both cases.
- **Cause,** from reading. A deleted visit has no `GET …/balance`, so `openPurchaseForm` drops the preview's `spendable_balance` and does not ask the stall for refunds.
- **Fix.** The preview counts a deleted visit's top-ups, and the form lists the stall again if the device has used it.
- **Test.** The browser test that names bug 1461.
