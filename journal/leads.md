# Leads for testers

Developers and testers, all models, noted these. Each comes from reading the code or from one run, and has no test.

## Loss or a wrong answer

- Two orders of one amount without a price code count as one on the wallet's purchase card (241).
- A host that voted to dissolve before its appointment, loses its store and repeats that id ends the group, because a host's `dissolve` does not wait for its history.
- A customer with only its key and a new ticket reads an empty `submitted-entries` page, marked not current, until it has synced.
- HTTP and Kotlin do not refuse an id while a moved group is `unsynced`, as the command line does (890).
- A device's own clock dates its statement, so a fast one passes `--ended-at` early. Former staff can export a closed stall late, with a list that omits later stalls.
- A stall that is opened after a `reissue`, on a device without the block, accepts the lost ticket.
- In an idle group, a voter that has moved from direct range to two hops may be listed as missing.
- Once, two reads of a rejected refund differed in `order_number`.
- The wallet's closing statement does not list declined shares.
- A backup that lacks one turn, and restarts twice out of range, omits that turn's entries from `submitted-entries` (970).
- A confirmation of a copy outlasts its sender's store. If every keeper is wiped, leavers neither hand over again nor refuse `delete`; one run lost 380 entries of history that way.
- `--discard-last-copy` on a voter that is out of range can also remove a stall's only vote, and its warning names only the log.
- An archive is never `unsynced`, so after a move with a backup that lacks an id, `buy --id` may pay it again at the vendor's new stall.
- A vendor that has only archives stays `STALE` under `settle --ended-at`.
- A staff device without a vote that is killed within about 250 ms of showing a timely sale marks it as late after its restart. It refunds nothing.
- A vote to dissolve survives a leave if its account rejoins before the roster removes it.
- A newcomer whose payment was withdrawn as `invite_used` gets `unknown_submission` for that id after it joins with a valid invite.
- `balance` shows the credit limit as spendable in `join_withdrawn`.
- The wallet's notice for `withdrawn_request` speaks of a restored backup, also on an old device.

## Hangs and refusals

- A former member's rejoin with a used invite returns to `left` with no reason in the status.
- If every voter has lost its store and a joiner's invite pins a later checkpoint, the restored voter shows `renewal_needs_all_voters` for good.
- Wrong repair symbols under forged addresses may make every peer a suspect, as invalid events did (950).
- Seeds that their tests do not run miss the limits of 960 (seed 12: 2.2 s) and 961 (seed 11: 30.5 s).
- On `shared_unicast`, repeated ids were once still pending 4 s after a dissolution.
- A purchase that got `not_synced` on a full disk once had the reason `store_restored` after a restart, with no restore. Forty engine runs did not repeat it.
- `delete` of a dissolved stall does not wait for customers that still fetch their history.
- Staff who open a second counter beside a lost till keep sending that stall carry requests, with the usual backoff.
- 4,096 payments under a customer's own price references expire the codes on display. A new code works.
- `settle` hashes each ticket that has a leftover against each stall that has a block. That is not measured at 60,000 tickets and 2,000 stalls.
- A retained leaver in an idle group stayed in `leaving` for 60 s after the absent voter returned, until a payment.
- One load run stopped with `too_few_intact_voters` after 2 of 5 stores were wiped. A pending change to four voters may explain it.
- An invite that is passed during a storage fault may be dropped. The wait for the output lock ignores `--timeout`.
- On multicast with a path MTU of 1,280, a backfill of large frames took 72 s in one run on an overloaded machine.
- At load averages of 400 to 800, one rejoin after store damage stayed `catching_up` for over 30 s, and one `stall reopen` timed out.
- A full disk still refuses `statement` if the failed commit holds a certified checkpoint above the last reported block.
- On unicast with bound addresses, a sole host that moves with only its key cannot return if its old invite's addresses are dead. Nobody else can
  invite, and the group stops (4 load runs).
- If both members of a group of two run `retire-device` before either has moved, the group stops. A retired device runs again after a restart.
- A dishonest quorum of any old roster can halt a group.
- Two branches may still miss each other if the common roster endorses only the shorter one's first certificate, whose log has not diverged yet, and the longer one has new voter ids.
- With checkpoints every 2 s and archiving forced on, one group stalled with 3 of 4 voters, and a receipt was briefly unavailable. The stall did not recur in 80 seeded engine runs of 20 outages each with such a build.
- A station that keeps forging reports can hold a sole till at 64 kbit/s. Idle customers beyond the till's range send about 2 requests per second.
- After a restart with an earlier clock, a server treats signed catch-up requests as those of a bare address. The node still caught up in 6 of 6 restarts, but a forger of its address may delay it.
- On unicast, a LAN with only link-local IPv6 does not connect, and a customer beyond the 512th waits up to 30 s.
- On `shared_unicast`, probe trains follow turns, so a group with a period of seconds keeps the initial estimate of 250 kbit/s for minutes (campaign seed 44840535
  with 4 members). Answers to one flooder's pulls took three times that estimate (44840820).
- One busy stall overestimated its channel 3.7 times, and had a p99 of 11 s.
- In a dissolved group whose founder is gone, a second voter with a gap shows `catching_up` for 14 s after each restart.

## Tests

- No tester has tried Swift or the output lock file across Unix users.
- No tester has tried the fixes of 323, 426, 474 and 479, those of 120 and 478 with over 10 nodes, nor variants of 316. Those of 153, 154, 433, 464, 469,
  470 and 472 had only random runs.
- Not tried: bug 442 for a stall's customer and its ticket value, a handover that only a replaced device confirms, revival in parts under faults, and a
  clock that is wrong at a restart.
- Any change of the protocol draws the simulated runs again. `flood.rs`, `joiners_do_not_collapse_a_slow_shared_channel` (3 of 56 seeds) and the
  campaign's large groups have each failed on some builds.
- A script that seals its own datagrams must use wire version 5, or it passes without reaching the node.
- On unicast with 180-byte frames, the last of 16 joiners can lag for 3 to 7 s: it syncs late, and changes its server when one offer is lost.
  `small_frames_get_coded_repair` therefore misses its latency limit on 2 or 3 of 16 seeds, on 0.3.0 too.
