# Bug 3646: a stream skipped the refund of a member that slept or had left

- **Found by** the tester of the library, a model.
- **Symptom.** A customer with a ledger slept or left, was refunded, and then paid without an account. Its stream had that purchase, and never the refund.
- **Cause.** `merge_pages` took an empty page of the store for "nothing more", and moved the cursor to the visit's purchase, beyond the store's log.
  It would have passed a gap in the store in the same way.
- **Fix.** One invariant for this bug and bug 3645: an ascending cursor passes a position only if the page has its entry, or neither source can still
  get one there. The store's bound is the end of its log or its next gap. A store that never fetches again, after an expulsion or a cancelled join, has none.
  A subscription that this holds back has a leaver's store fetch (bug 3821).
- **Options not built.** Fetching after every such purchase costs a catch-up's airtime even if nobody reads. Waking a sleeper from a read would undo its sleep.
- **Cost.** Ascending reads show the purchase only after that fetch, or a sleeper's wake. Descending reads, exports and the list of purchases show it at once.
- **Limit.** A device that has deleted or lost its store knows of no account. Its stream has only the visit's purchases, and does not go back if it joins again.
- **Tests.** `stream_of_a_leaver_…` and `stream_of_a_sleeper_…` in `scenarios/streams.rs` of the device simulation.
