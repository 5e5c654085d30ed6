# Bug 1460: the wallet pays an order twice after its stall is removed from the list

- **Found by** the wallet tester, a model, in Chromium on real processes at `b916d4b0`.
- **Sequence.** A customer without a ledger signs a purchase of 5.00, and the till goes out of range. The customer leaves the stall, and chooses **More**, **Remove from the list**.
  The till returns and applies the purchase. The customer then pays 5.00 at that stall.
- **Symptom.** After the removal, **Home** no longer says that 5.00 is held, and it never shows the order. The second form asks nothing, and the stall has two sales.
  [The wallet's page](../../docs/wallet.md#trying-again) promises the question for a final purchase whose green card this browser never showed.
- **Cause,** from reading. `findEarlierPurchase` reads `GET /v1/purchases`, which omits a deleted visit until it is paid again. `removeVisit` refuses a pending purchase only before the leave.
- **Fix.** `GET /v1/purchases` lists the purchases at deleted visits too, and **Home** shows their held value.
- **Test.** The browser test that names bug 1460.
