# Bug 1620: one flooder that is not marked starves strict syncs (open)

- **Found by** campaign seed 77003050: 43 members at 5 transfers/s, a dozen of which sleep for seconds at a time, and one voter with `valid_flood`.
- **Symptom.** Members that wake around the flood's start stay in `catching_up` or `resuming`. After 900 s two of them were three epochs behind. Every payment became final
  through carriers, and no promise about money was violated.
- **Trace.** The channel is 77% full, below the 95% at which a [flooder is marked](../../docs/protocol/link.md#floods), so voters of every rank keep answering its requests.
  The three returners have failed an attempt, so each sends strict requests to a server of its own. One got about two symbols per second, and needed 10 s for a state of 8.5 kB.
  It never received that checkpoint's anchors and signatures, and was then sent the state of a later checkpoint.
- **Cause (inferred).** The scheduler divides the `Sync` class equally among its senders, and the flooder's requests make many voters senders.
- **Possible fixes.** Mark a flooder by its share of the requests, whatever the airtime. Or charge the answers to one requester as one sender.
- **Frequency.** Six pauses among 43 members with one such flooder converged on two seeds of two, with catch-ups of at most 8 s.
  On a later build, four of five seeds of the scenario itself did not converge within 40 s.
- **Partial fix.** [Budgets for requests and changes to the client](../cheats-and-catch-up.md), with bugs [3040](bug-3040-symbols-counted-but-not-added-up.md) and [3041](bug-3041-requests-wait-behind-own-messages.md).
  Eight of ten seeds now converge within 40 s. Seeds 77003050 and 77003052 do not, although they did one commit earlier, where 77003053 failed instead. In the first, the member received about 1.5 signed symbols per second, so each checkpoint was too old before it was complete.
  A strict stream has no guaranteed airtime, which is the next suspect.
- **Expected to fail:** `sleepers_catch_up_beside_one_unmarked_flooder`. It fails for real on a violation, a pending transfer, or if anybody but one to three sleepers has not converged. Three of its ten seeds show the bug.
