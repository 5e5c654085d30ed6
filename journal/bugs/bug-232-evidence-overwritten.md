# Bug 232: `ticket evidence` overwrote another holder's file

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** An honest holder showed an overdraft of 50.00.
- **Cause.** The file's name held only the group id.
- **Fix.** It also holds a hash of the content. `conflict.json` had the same fault, so a proof whose name another proof has gets
  such a suffix.
- **Test.** `evidence_of_two_holders_shares_a_directory`.
- **Wallet.** Its `refunds-ID.json` download has such a hash too (`funds.test.js`).
