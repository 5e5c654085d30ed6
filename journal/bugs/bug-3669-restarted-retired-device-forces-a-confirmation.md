# Bug 3669 (open): a restarted retired device makes a kitty of two wait for a confirmation

- **Found by** the device simulation, on seed 540028039.
- **Symptom.** A leaver shows `renewal_needs_all_voters` until the run ends, and the other leaver shows `device_unconfirmed`. The `convergence` and `membership` oracles fail.
- **Cause.** Both of one member's devices take part in a renewal, and the retired one gets the new voter id and then stops for good. The moved store has weight 1 only for the old id.
  It has weight 0 in the [next renewal](../../docs/protocol/recovery.md#renewal), which therefore needs the other member's `huddle confirm-device`. That is the documented rule.
  The simulated users confirm nothing once any old device has run again.
- **Why the oracles fail.** By its code, `find_lost_weight` drops a weight only after a shown `VoterAdded`, and the trace shows no entry of the first renewal.
  So `exceeds_loss_limit` still counts weight 1, and expects a recovery without a confirmation.
- **Tried.** With a temporary change that lets the user confirm, the second renewal ends within 0.5 s, the leaves execute, and no oracle fails. The confirmation is truthful, because that member has had one device.
- **Options not built.** The simulation could confirm for each user that has had one device, or record the ids of a renewal from the rosters. Either changes how other seeds are judged, and needs a new campaign.
  Keeping a retired device out of renewals changes the protocol, which was frozen.
- **Workaround.** Do not start a retired device again. Otherwise the other member runs `huddle confirm-device`, as its notice says.
- **Test.** `kitty_of_two_converges_after_a_retired_device_has_taken_the_renewed_id_and_stopped` in `tests/seeds.rs` of the device simulation runs the seed, and is expected to fail.

| Time, in s | Event |
| --- | --- |
| 5.2 | Member 0 retires its device and moves. The new device crashes. |
| 6.3 | Member 1 asks to leave. |
| 7.6 | The retired device starts again. |
| 15.3 | The new device starts. |
| 16.1 | Member 1 is killed, having signed the renewal. |
| 16.2 | The retired device completes the renewal, and holds the new id. The new device follows at 17.3 s without an id. |
| 19.9 | Member 0 asks to leave on the new device. The retired device stops for good, and member 1 starts. |
| 22.4 | Both endorse the cut of a second renewal, and member 1 shows `device_unconfirmed`. |
