# Bug 3644: the docs said that ordinary calls never wait for the network

- **Found by** the tester of the library, a model.
- **Symptom.** Out of range, `submit` to an unseen key, `export_receipt` of an unseen position and `createInvite` on a non-host each blocked for 3.0 s.
- **Cause.** The sentence was false. These waits are the fix of bug 510, and other calls had documented waits of their own.
- **Fix.** The embedding page lists each call that asks the group, with its condition and timeout. The behaviour is unchanged, so the promise is weaker.
- **Options not built.** A node cannot tell a lag from a mistake without asking. Refusing at once brings back the false final refusals of bug 510. Accepting at
  once makes a mistyped key use up its id. `not_caught_up` at once leaves a caller in range without ever getting the true refusal.
- **Test.** None is new. Those of bug 510 need the waits.
