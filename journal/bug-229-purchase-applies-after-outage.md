# Bug 229: a purchase applies after its deadline if the quorum was lost (open)

- **Found by** the leads tester, a model, from the documents' limits.
- **Symptom.** Two of four staff go out of range as a purchase is sent. It applies when they return, 60 s after a timeout of 5 s.
- **Cause.** The ledger judges a purchase by the event that carries it.
- **No rule excludes it.** Take a run in which a voter reports the purchase as applied in time, and is then cut off. Take another in
  which it is cut off just before the last events that it needs arrive. It has signed the same events in both, so the others cannot
  tell the runs apart, and must apply the purchase in both, however late. In the second run nobody saw it final before the deadline.
- **Not tried.** A rule can narrow it: hold a purchase until a quorum's later events are ordered, and judge it by their time. The
  reported case would then lapse. The votes that decide an election differ between nodes, so their timestamps cannot serve, and the
  held entries would be new ledger state. Every purchase at a stall with several voters would take at least one more block.
- **Test.** `purchase_that_no_quorum_saw_before_its_deadline_lapses` in `huddle-engine/tests/engine/purchases/deadlines.rs` is expected
  to fail.
