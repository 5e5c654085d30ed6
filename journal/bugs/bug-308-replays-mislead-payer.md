# Bug 308: replayed datagrams misled a payer

- **Found by** the proofs tester, a model.
- **Symptom.** With the till off, replays made a customer sign a draw. With the till on, they got its purchase rejected as lapsed.
- **Cause.** A clock reply gave a reading before its salt was checked, and any frame showed presence for as long as a reading was under
  25 s old.
- **Fix.** Only a salted reply gives a reading. A block confirms it as of the block's own time, and it lasts 4 s beyond that.
- **Cost.** Payers no longer share answers, and one that lags by 4 s has to ask.
- **Test.** `replayed_datagrams_neither_lock_ticket_value_nor_falsify_the_clock` in
  `huddle-engine/tests/engine/purchases/deadlines.rs`.
