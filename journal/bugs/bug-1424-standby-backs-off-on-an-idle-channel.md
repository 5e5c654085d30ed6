# Bug 1424: a standby backed off on an idle channel

- **Found by** the device simulation, seeds 1430034, 1432726 and 1432943. No release had it.
- **Symptom.** A failover took more than 5 s at low loss.
- **Cause.** The standby multiplied its probe interval by the channel's backoff factor. That rests on the last 48 arrivals, however old they are.
- **Fix.** The interval is fixed. Any answer of a busy till ends the probes.
- **Test.** `verdict_time_does_not_depend_on_earlier_loss`.
