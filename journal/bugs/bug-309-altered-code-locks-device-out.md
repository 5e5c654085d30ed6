# Bug 309: an altered stall code showed as verified, and locked a device out of the stall

- **Found by** the proofs tester, a model.
- **Symptom.** After one code with another group key, purchases with the genuine code lapsed too, also after a restart. The altered
  code previewed as verified.
- **Cause.** The store kept the first code's key and pin, which nothing authenticated.
- **Fix.** Until a join has fetched a ledger, the latest code replaces both, also when a purchase's id is repeated.
- **Second fix.** The salt of a new vendor's stall, which the vendor signs, is a marker and a hash of the group key. A code with another
  key is refused. The pin of a vendor's public code is ignored, also in older stalls: trust starts at the signed genesis record. No format changes.
- **Tests.** `genuine_code_pays_after_an_altered_one`, `vendor_code_with_an_altered_group_key_is_refused`,
  `pin_of_a_vendor_code_is_trusted_only_with_the_vendor_key`.
- **Cost.** Every code of a vendor behaves like its first one. A new customer needs a neighbor that holds the certificates since
  genesis, as its receipts already did, and trusts the founding till not to sign a second history.
- **Not chosen.** A signature over the code would be refused by the released decoders, and make the QR code larger.
- **Still open.** The genesis record of a stall of 0.3.0 or earlier commits to no key and cannot change:
  `code_of_an_older_stall_with_an_altered_group_key_is_not_verified` is expected to fail. Altered addresses only make a purchase lapse, as jamming does.

## Closed in 0.5.0

Older groups are [archives](../archives.md) and execute nothing new, so the workarounds and expected failures above are gone.
See `code_of_an_older_stall_with_an_altered_group_key_is_refused`.
