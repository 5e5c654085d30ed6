# The baseline

The tag `baseline` is commit `a869b6b2d5d9131ee5e2605137dde6b3515177a7`: the first at which the whole job was seen to pass on
real processes. Earlier commits passed in the simulator, but the emulator's single sending thread could not serve 80
processes.

```sh
huddle-bench run scenarios/steady.toml --output DIR
```

One run with seed 1, on a 32-core AMD EPYC virtual machine with a load average of 38 to 57 from other work:

| Figure | Value |
| --- | --- |
| Forming 80 members | 21.3 s |
| Transfers applied | 18,175 of 18,175 |
| Violations | 0 |
| Latency p50, p99, maximum | 871, 1,964, 3,840 ms |
| Airtime | 66.6% |
| Per node | 7.4% of a core, 29.1 MB |

It is correct only without faults: under `crashes.toml` a slightly later commit stalled for good, and restarted nodes
reported a stale log as current. [Performance](../docs/performance.md) has the present figures.
