# Bug 1462: the wallet's repeat check reads only the newest 100 purchases

- **Found by** the wallet tester, a model, in Chromium on real processes at `b916d4b0`.
- **Sequence.** A purchase of 9.00 is paid, but its response is lost, so the browser shows no card. The device makes 100 other purchases, and the customer enters 9.00 again.
- **Symptom.** The form asks nothing and pays. [The wallet's page](../../docs/wallet.md#trying-again) says that the check covers the account's whole history.
- **Cause.** `fetchPurchases` reads one page. `findPaidPrice` has the same limit, but the stall rejects a second payment of a price code.
- **Fix.** The check reads every page.
- **Test.** The browser test that names bug 1462.
