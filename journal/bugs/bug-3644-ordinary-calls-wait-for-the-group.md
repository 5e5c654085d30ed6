# Bug 3644 (open): some ordinary calls wait for the network

- **Found by** the tester of the library, a model.
- **Symptom.** Out of range, `submit` to an unseen key, `export_receipt` of an unseen position and `createInvite` on a non-host each blocked for 3.0 s.
- **Cause.** The sentence was false. These waits are the fix of bug 510, and other calls had documented waits of their own.
- **Status.** Open. The embedding page lists each call that asks the group, with its condition and timeout. The behaviour is unchanged, so the promise is weaker.
- **Why the wait stays.** Three ways to remove it were considered, and none was built. A node cannot tell a lag from a mistake without asking. Refusing at once brings back the false final refusals of bug 510. Accepting at
  once makes a mistyped key use up its id. `not_caught_up` at once leaves a caller in range without ever getting the true refusal.
  Making these calls `async` only would keep both promises, and break every Rust, Kotlin and Swift caller.
- **Test.** `receipt_of_an_unseen_position_is_refused_at_once_out_of_range` in `scenarios/blocking_calls.rs` of the device simulation is expected to fail. The tests of bug 510 need the waits.
