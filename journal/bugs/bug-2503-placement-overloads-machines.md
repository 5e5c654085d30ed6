# Bug 2503: the placement put the emulators on the fullest machines

- **Found by** the study of bug 1592, a model.
- **Symptom.** At full size, 140 machines had 225 to 653 nodes. All 100 emulators ran on 43 machines that averaged 540. By the study's costs, the busiest machine had 1.54 times the mean load.
- **Cause.** All 640 devices of a peak channel were charged eight times, although 80 are busy. The machines without such a channel looked empty, and got the quiet channels and their emulators.
- **Fix.** Each device is charged by its groups. The emulators are spread first, and then the channels, the costliest first. Half of a channel's shards are among those that no test stops. `huddle-bench size` prints the prediction.
- **Test.** `festival_has_one_emulator_per_machine_and_no_machine_far_above_the_mean_cost`.

| Role | Measured, % of a core | Source | Charged |
| --- | --- | --- | --- |
| Member of a peak group | 4.7 | The full run of 0.5.0 | 4.7 |
| Member of a kitty of n | 0.72, at a mean n of about 46 | One channel without a peak group for 300 s, on 4 cores | 0.35 + 0.008 n |
| Staff of a stall | 0.50 | The same | 0.5 |
| Device in no group | 0.013 | The same | 0.013 |
| Emulator, per station | 0.023 | The same | 0.023 |

The kitty's split is an estimate: a profile put about 0.37% into wake-ups. The study measured 0.48% in all on a less crowded machine. The network's own cost is not included.

| Machines, seed 8402 | Nodes: mean, most | Cores: mean, most | Emulators per machine |
| --- | --- | --- | --- |
| 140 | 438, 536 | 2.56, 2.76 | At most 2 |
| 200 | 307, 396 | 1.79, 1.93 | At most 1 |
| 250 | 245, 335 | 1.43, 1.65 | At most 1 |

These are predictions. A machine's speed is unknown when the plan is derived, and shards do not talk to each other, so the placement cannot follow it. Each shard measures its speed instead, and
`merge` prints it beside the predicted and the measured load.
