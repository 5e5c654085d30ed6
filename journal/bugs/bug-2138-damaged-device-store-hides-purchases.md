# Bug 2138: a damaged device store hid the purchases

- **Found by** the tester of suspected losses, a model.
- **Symptom.** `purchases` and `history` listed nothing, although the export held the purchase.
- **Cause.** The commands also read the tickets, which need the damaged file, and failed with that.
- **Fix.** They warn, and list what the export holds.
- **Cost.** None.
- **Test.** `purchases_are_listed_while_the_device_store_is_damaged`.
