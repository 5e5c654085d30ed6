# Bug 3402: pieces that an installation dropped were ignored when they came again

- **Found by** a model, by reading the client for [bug 3240](bug-3240-stream-starves-on-a-fast-channel.md).
- **Symptom.** A member that held the state of a later checkpoint when it installed an earlier one could not get the later one until its attempt failed.
- **Cause.** An installation drops all pieces but segments. Their tags stayed in the list of completed blobs, so the request asked for them and the client discarded their symbols.
- **Fix.** The client forgets the tags of the pieces that it drops.
- **Test.** `state_that_arrived_before_an_earlier_checkpoint_is_received_again`. The scenarios show no gain beyond their noise.

**Open: the fix above is not in the code.** It is part of `5c05f4ee`, which [was undone](../returns-on-a-fast-channel.md#why-it-was-undone). The test is expected to fail.
