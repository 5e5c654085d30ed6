# Leads for testers

Developers and testers, all models, noted these. Each comes from reading the code or from one run, and has no test.

## Loss or a wrong answer

- Two random payout runs with `--reserve-limit` paid 1.40 and 1.60 more than the list of transfers would. The tester's limit probably released a founder's reserved commission, which the notice calls takings.
- A device that has deleted its store and joins again does not stream its older account entries.

## Hangs and refusals

- A leaver's stream can lag by the length of its outage: 37 and 42 s in two runs.
- Each wake of former staff takes 10 s while a gap remains. A `pay` with a made-up price that the till withholds blocks later purchases.
- Retiring just after a dissolution makes `delete` refuse with `unconfirmed_copy`. A standby that retires during a handover needs `confirm-device`.
- With slow disks, losing 2 of 5 or 3 of 6 stores stopped 3 of 141 groups, probably during a suspension.
- After a move, `retire-device` on the new device also says that a group continues only there.
- Once, a sole till did not answer a collector for 4 s, just after repeated kills ([the check](promise-check.md)).
- The first suspended voter to restart in an idle kitty needs 2.5 to 10 s for its first payment. On a crowded channel, killed voters return a quarter later than before deferred suspension.
- After heavy loss on a crowded channel, turns grow to 1,600 bytes, and recovery takes about 50 s.
- In 2 of 6 shortened runs of `dishonest`, the group collapsed for 20 s when the double-spenders started, with a p99 of 80 s.
- Syncs of 200 ms double a quiet group's events. UDP multicast has no filter for other groups' frames, as the emulator has.
- A purchase that exceeds the customer's funds waits for a silent till instead of being refused.
- If a closed stall lacks its quorum, a missing result or refund waits for settlement.
- `delete` of a visited stall only hides it. The wallet's home screen lists every visited stall, and a node's start reads every purchase.
- 500,000 sales with long memos exceed the 256 MiB of a proof file. A restart loses a partial fetch of the sales index. A closed stall's staff send a beacon every 4 to 8 s for good.
- A member that has left must join again to decline a share.
- A group that is suddenly short of CPU nearly stalls for about 10 s. Behind an access point, a probe train may overflow its buffer.
- Since the fix of 1160, a voter whose clock was set back is realigned later. The delay is not measured in large groups.
- Device simulation seed 7002731 at `1ad6ec1f` waited 180 s for lost history, perhaps as in 433. The oracle now exempts such waits.
- Wrong repair symbols under forged addresses may make every peer a suspect, as invalid events did (950).
- Seeds that their tests do not run miss the limits of 960 (seed 12: 2.2 s) and 961 (seed 11: 30.5 s).
- Staff who open a second counter beside a lost till keep sending that stall carry requests, with the usual backoff.
- On multicast with a path MTU of 1,280, a backfill of large frames took 72 s in one run on an overloaded machine.
- At load averages of 400 to 800, one rejoin after store damage stayed `catching_up` for over 30 s, and one `stall reopen` timed out.
- A voter that restores a backup and leaves at once sometimes stays in `leaving` for the whole minute of a small roster (5 of 120 runs). Probably nobody requests the checkpoint that it awaits, because it sends no `HandoverQuery`.
- A dishonest quorum of any old roster can halt a group.
- Two branches may still miss each other if the common roster endorses only the shorter one's first certificate, whose log has not diverged yet, and the longer one has new voter ids.
- With checkpoints every 2 s and archiving forced on, one group stalled with 3 of 4 voters, and a receipt was briefly unavailable. The stall did not recur in 80 seeded engine runs of 20 outages each with such a build.
- A station that keeps forging reports can hold a sole till at 64 kbit/s. Idle customers beyond the till's range send about 2 requests per second.
- After a restart with an earlier clock, a server treats signed catch-up requests as those of a bare address. The node still caught up in 6 of 6 restarts, but a forger of its address may delay it.
- On unicast, a LAN with only link-local IPv6 does not connect, and a customer beyond the 512th waits up to 30 s.
- On `shared_unicast`, probe trains follow turns, so a group with a period of seconds keeps the initial estimate of 250 kbit/s for minutes (campaign seed 44840535
  with 4 members). Answers to one flooder's pulls took three times that estimate (44840820).
- One busy stall overestimated its channel 3.7 times, and had a p99 of 11 s.

## Tests

- The device simulation's random steps have no collector, block list, quota, channel fault or cancelled pending expense. Its `debts` and `failover` oracles have no seeded bug. No site run tests failover.
- Device simulation seed 540001130 at `b540109c` failed for a group that rightly stopped. A renewal gave two of three ids to former devices, and no device was current long enough to show that to the oracle.
- Device simulation seed 540028039 at `b540109c` fails: a member of a kitty of two has run on two devices, the other shows `device_unconfirmed`, and nobody may confirm. Whether the oracle's weights or the engine's are wrong was not traced.
- Bugs 1751, 1752, 1754 to 1758 and four changes in [tail-latency.md](tail-latency.md) have no directed test. Those of 1215, 1301, 1302, 1424, 1470 to 1475, 1660 and 1661 never ran against the unfixed code.
- No tester has tried Swift or the output lock file across Unix users.
- No tester has tried the fixes of 323, 426, 474 and 479, those of 120 and 478 with over 10 nodes, nor variants of 316. Those of 153, 154, 433, 464, 469,
  470 and 472 had only random runs.
- Not tried: bug 442 for a stall's customer and its ticket value, a handover that only a replaced device confirms, revival in parts under faults, and a
  clock that is wrong at a restart.
- Any change of the protocol draws the simulated runs again. `flood.rs`, `hub.rs` (3 of 56 seeds) and the
  campaign's large groups have each failed on some builds.
- A script that seals its own datagrams must use wire version 5, or it passes without reaching the node.
- On unicast with 180-byte frames, the last of 16 joiners can lag for 3 to 7 s: it syncs late, and changes its server when one offer is lost.
  `small_frames_get_coded_repair` therefore misses its latency limit on 2 or 3 of 16 seeds, on 0.3.0 too.
