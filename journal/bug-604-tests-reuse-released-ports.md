# Bug 604: tests used ports that they had released

- **Found by** the convergence tester, a model.
- **Symptom.** None was seen: it was found by reading. Another process could have taken the port.
- **Cause.** Three test files bound a port, released it and passed it on, and `.ci/mobile` drew a random one.
- **Fix.** Each holds the port on 127.0.0.1 for the whole test, and binds it on another address. The site tests keep
  their wall-clock schedule, because `shard --start-at` and the scenario's durations are the interface that they test.
- **Test.** The changed tests, with the same assertions.
