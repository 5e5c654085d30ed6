# Bug 2605: a replaced device that had been out of range started a renewal that never ended

- **Found by** the second core tester, a model, on real processes. With three voters it took the vote from its running replacement.
- **Cause.** It took its own stall for the failure of its replacement. It then sent no carry request, and it never hears the announcements of a device with its own key.
- **Fix.** The wait before a takeover starts again when the device hears the group after 7 s of silence, and a replaced device keeps sending carry requests.
- **Test.** `replaced_device_that_returns_from_out_of_range_pays_and_leaves_the_vote_to_its_replacement`.
