# Bug 2147: one replayed frame per second disabled failover

- **Found by** the tester of guards, a model.
- **Symptom.** A station repeated a recorded 38-byte answer, and the standby never opened a stall.
- **Cause.** Any `Open` or `Share` ended a suspicion, and all probes were equal.
- **Fix.** Each series of probes has a new session, and only an answer in it, or a new block, ends it. An overheard answer saves the first probe only for the customer whom it answers.
- **Cost.** A standby that misses one customer's answer now probes, where any other answer used to suffice.
- **Test.** `replayed_answers_do_not_delay_the_verdict`.
