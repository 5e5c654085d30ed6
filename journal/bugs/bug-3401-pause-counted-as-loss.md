# Bug 3401: a short pause counted as loss, and tripled the group's repair data

- **Found by** a model, in a trace of [bug 3240](bug-3240-stream-starves-on-a-fast-channel.md) with a period of 240 ms.
- **Symptom.** Returners reported a loss of 53 to 61% on a channel that lost 39%. Every voter then sent 3.7 symbols per event in place of 1.2, and the load rose from 0.38 to 0.6.
- **Cause.** A gap of under eight periods counts as a fade. Only an overflow of the socket exempted it, which a radio that was off does not cause. The estimate then stayed high while the member could not read the turns.
- **Fix.** A sync that starts because of an absence marks that time as an overflow does.
- **Effect.** Reports of an excessive loss or deficit fell from 44 to at most 10 per run, together with the fix of bug 3400. Arrivals did not change measurably.
- **Test.** `short_suspension_of_a_device_does_not_count_as_loss`: after a suspension of 1.2 s, a group of 8 sends 2.3 times as much repair data.

**Open: the fix above is not in the code.** It is part of `5c05f4ee`, which [was undone](../returns-on-a-fast-channel.md#why-it-was-undone). The test is expected to fail.
