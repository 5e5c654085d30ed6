# Bug 3645: a joiner's stream skipped its unanswered purchase

- **Found by** the tester of the library, a model.
- **Symptom.** A purchase's answer was lost, and the device then joined that stall. Its stream passed the purchase's position, and never had it.
- **Cause.** The visit's page stopped before the unanswered purchase, but `merge_pages` continued with the store's entries.
- **Fix.** The invariant of bug 3646. The store's sales index says whether the request has a record. If so, the page has that entry. If not, its position is
  beyond the store's log. Only while the index is missing does the page stop at the request's lowest possible position.
- **Option not built.** Always stopping there blocks all later entries of a staff device for good if the answer never comes, as after a leave or at a closed stall.
- **Cost.** The stream can have the entry while the purchase is still listed as unanswered, which lasts until its receipt arrives. The entry's time is then that of the submission.
- **Tests.** `stream_of_a_joiner_…` and `purchase_that_the_stall_never_got_…` in `scenarios/streams.rs` of the device simulation.
