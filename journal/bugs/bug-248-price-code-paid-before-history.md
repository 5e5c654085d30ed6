# Bug 248: a device that lacked its history paid its own price code twice

- **Found by** the clients tester, a model, after a restore and after `delete`.
- **Cause.** The wallet looked for the code among the entries that the node held. The engine then fetched the earlier sale, and signed anyway.
- **Fix.** When the engine learns of a lost store's payment of a price code, it cancels the pending purchases of that code as
  `already_paid`. One with the id of that payment gets its result. A purchase that is submitted later is a deliberate repeat, and applies.
  The wallet shows the order of that code. After a restore it also asks first; see bug 247.
- **Test.** `price_code_that_a_lost_store_paid_is_paid_again_only_once_that_is_known`, and in `retries.test.js` "a price code that a
  deleted store paid is not paid again, and its order is shown".
