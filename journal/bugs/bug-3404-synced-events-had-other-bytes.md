# Bug 3404: honest members held different bytes for one event

- **Found by** a model, in a trace of `mass_return` on seed 8830001.
- **Symptom.** Honest voters failed each other's audits, and decoders were rebuilt 1,015 times. Pulls rose to 200 per second, ordering stalled for 14 s, and 11 voters were suspended.
- **Cause.** A compact event names its creator's epoch, which a journal does not record. A member encoded each synced event in its own epoch. In a mass return the epoch changes while most voters are still in
  the old one, so those bytes were wrong. The member used them in its decoder and its audits, and served them to others, whose symbols then spread them.
- **Fix.** For eight blocks after a roster change, a synced event gets an encoding only if its self-parent's is in the present epoch. While the group is far ahead it gets none. It is then served with explicit parents.
- **Test.** `synced_event_of_the_previous_epoch_is_not_served_with_other_bytes`.
- **Effect.** Rebuilds on seeds 8830001 to 8830003: 1,015, 139 and 12 before; 5, 21 and 7 after. Nine runs of earlier builds had 19 to 493.
- **Open.** The first segments after a checkpoint are still encoded in its epoch, which is wrong for the events of a voter that lags. That costs time only.

**Open: the fix above is not in the code.** It is part of `5c05f4ee`, which [was undone](../returns-on-a-fast-channel.md#why-it-was-undone). The test is expected to fail.
