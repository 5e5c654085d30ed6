# Bug 2232: one padded statement aborted the settlement

- **Found by** the guards tester, a model, in release 0.5.0.
- **Symptom.** 150 MB of index entries exhausted 2 GiB.
- **Cause.** The index was decoded whole before any comparison.
- **Fix.** Decoding stops at the certified length, and at 500,000 entries. The script's file is refused in 0.5 s.
- **Test.** `sales_index_is_not_decoded_beyond_its_certified_length`.
- **Cost.** None.
