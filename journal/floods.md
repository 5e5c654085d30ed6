# Floods, and the forks that they hid

All figures are single simulator runs. Other protocol work landed between the rows, so they show directions; no change was measured alone.

## Problem

With 26 of 80 voters flooding, no block ended after the first second. Honest members offered 50% of the channel in answers and 30% in
sync symbols, nearly all of it for the flooders. The scheduler counts only what it overhears, so it saw none of the queued datagrams.
The radio gives each backlogged sender 1/80 of the channel, or 1.56 kB/s. One answer of 12 kB therefore holds its server's turns back for 8 s, and a
round needs all 54 honest voters.

**Floor.** An honest voter's turns need 0.85% of the channel and the radio guarantees 1.25%. So flooders need cost no more than 26 silent voters,
for which p99 is 4.0 s (seed 21). In `dishonest`, a sync server shares about 40% of the channel with 3 flooders and 4 forgers. At 5%, and 20% loss, a checkpoint of
35 kB takes 7 s, which leaves 3 s of the limit on arrivals.

## Steps

`flood.toml`, seeds 11 to 17.

| Change | Result |
| --- | --- |
| Mark senders whose turns and messages exceed 1/n of the channel, and limit each node while there are any | Never marked anyone: honest answers pushed the flooders down to exactly 1/n. |
| Limit each node to its max-min share whenever the channel is 90% full | Queues stayed short. No block: lagging honest voters were marked too, and got no answers. |
| Mark by messages only, of senders that take turns | Up to 53 marked. Offers were sent without a grant (60 to 80% of the channel) and counted as messages. |
| Offers need a grant, and no event is repeated while saturated | First blocks: p99 22 s. But `fading` rose to 7.2 s, because the channel looks full between fades; also requiring many messages gave 5.4 s. |
| No symbols for a flooder's events; cite them only when the pipeline is full | No block. Every stall fills the pipeline, and then all voters had to pull long uncoded chains. |
| Do not cite them in a stall either; marks last 15 s | Deadlock for 15 s whenever one honest voter was marked. |
| Offers have the sync class on the wire; a mark grows with the time over the limit; twice the turns' airtime is reserved | Seeds 13 and 14 converge, p99 13.7 and 17.0 s. The uncited flooders are suspended after about 28 s, and the group then runs at its normal period. |
| A flooder's pings are not relayed; pulls use the repair class | Lagging voters had sent no pull for 15 s, because relays took every grant. 7 of 22 with `flood`: 29.5 to 9.7 s; 13 of 40: 34.4 to 16.8 s. Seed 12: 21.7 to 14.7 s. Seed 15 did not converge. |
| Answers to a summary leave out flooders' events | Seeds 15 to 17 converge, with p99 73, 40 and 28 s. `flood` at 26 of 80 converges, with 27 s. Seeds 12 to 14 were not run again. |
| Mark nobody unless the channel is over 95% full | Twenty honest members that restarted had been marked in `failure_at_peak`. Costs some speed: 7 of 22 with `flood` 12.6 s, and 13 of 40 with `valid_flood` 21.7 s instead of 9.7 s. Seed 12 of `flood.toml`: 65 s. |

What remains is the onset. Marking takes 2 to 4 s, in which voters cite events that arrive ever later. Their slots need several voting rounds of
all 54 honest voters, some of which have answers queued.

On seed 21, `dishonest` and `dishonest_recovery` converge in full, and miss their limits: p99 12.0 and 4.9 s, arrivals 32 and 42 s, and 4 false suspensions in the former.

## Each attack alone

26 of 80, 25 s of load, seed 21, before the last row above. p99 in seconds.

| Attack | p99 | Attack | p99 |
| --- | --- | --- | --- |
| `false_timestamp` | 0.9 | `collude` | 3.4 |
| `rewrite_history` | 1.0 | `silent` | 4.0 |
| `censor` | 1.1 | `corrupt_repair` | 4.8 |
| `false_feedback` | 1.2 | `equivocate` | 6.0 |
| `forge_entries` | 1.4 | `double_spend` | 8.3 |
| `withhold` | 3.1 | `flood`, `fork_bomb` | No convergence in a drain of 40 s |

`fork_bomb` saturates the channel with turns and sends no messages, so nobody is marked. Marking the address of an exposed forker is the
next thing to try.

## Withholders

A voter that cites nobody got a slot back as soon as one of its events was ordered, and was late for it again. It now gets none.

`stuck/7200394` had three causes. Three honest voters were connected only by members without a vote, which stopped probing after two attempts. The
withholder's turns beyond the window counted as 95% loss. Its gaps, renewed by symbols, drew pulls to itself. It converged once all three were fixed.

## The fork that was never exposed

In `dishonest` seed 481516234 at `d3306cc`, the forker had fallen behind before its attack, and its sync never finished among the forgers. Its id was retired at
sequence 34. From sequence 50 on it signed 117 forks in an old epoch, and no member verified any of them, because nobody
sought the self-parent of an uncited event. Members now pull that parent with whole hashes. The forker can still refuse to send it; its events
then cannot be told from noise.

Reading the code showed two more holes, now closed: gossip dropped a conflicting event whose other side it had pruned, and a checkpoint
discarded the side that a lagging member held. Broadcasting every skipped header after a return would reach older forks too. It was rejected for its 9 kB per return.

## Backpressure without the send queue

A trace of `flood` with 22 s of load showed both halves of the onset. Within 1 s, one honest voter queued answers worth 14% of a second of the channel, which is 11 s of its equal share.
And after 4 s the voters had marked only 12 to 17 of the 26 flooders, because a flooder's own queue holds its messages near an honest member's allowance.

The platform's queue depth is not portable. So the prototype used the scheduler's virtual queue: while that exceeds 30 ms, a datagram other than a turn follows the last one only at an equal share.

| p99, s | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Without | 21.3 | 23.1 | 16.2 |
| With | 15.6 | 17.1 | Not run |
| With, and marks without the mean utilization of 2 s | 19.5 | 15.4 | Not run |

It is not in the code. The gain is within the spread between seeds, the limit is 10 s, and its cost under fades, where the channel looks full between them, was not measured.
A byte budget per member was not built: at the onset a flooder gets 1.25% of the channel and an honest voter needs 0.85%, which a busy payer exceeds.

## One stream from several voters

A trace of arrivals in `dishonest` showed the server at 3 to 4% of the channel, which is its equal share beside three flooders and four forgers. Half of that went to cheats that had fallen behind.
A newcomer's 33 kB then take over 15 s. The forgers' queued offers also raised its round trip to 2 to 3 s, so it asked for a missing piece only every 5 to 7 s.

In the prototype, during a flood the lowest ranks all send symbols of the chunks and the state, three of them per flooder. One in four first sends its own anchors, and one its signatures.
The commit "Send a newcomer's checkpoint from several voters during a flood" holds the last variant, and the next commit reverts it.

`dishonest` with 62 s of load, two joins at 36 s and a drain of 30 s. Each cell has the slowest arrival and the payments' p99 in seconds, and the false suspensions. The builds also differ in other changes to gossip, which redraw the runs.

| Variant | Seed 2 | Seed 3 | Seed 4 | Converged |
| --- | --- | --- | --- | --- |
| One server | 44.6, 5.3, 1 | 35.8, 3.8, 1 | Over 56, 81, 4 | 2 of 3 |
| For every requester, and the round trip capped at 0.6 s among forgers | Over 56, 77, 7 | 3.5, 4.1, 0 | Not run | 1 of 2 |
| For newcomers only, without the cap | Over 56, 80, 7 | 17.0, 14.2, 2 | 22.1, 40.0, 2 | 0 of 3 |

With 40 members at 500 kbit/s and backpressure, the slowest arrival fell from over 83, 87 and 95 s to 27, 30 and 25 s, and a fourth run stayed over 95 s. Ignoring the measured round trip among forgers made those runs worse:
the anchors then counted as forged 2.6 s after their checkpoint.

**It is not in the code.** Arrivals gain, but in two runs of the last row the server of rank 0 was itself behind at the end, and no run separates that from the other changes.

The wrong guess was that the assistants caused the collapse on seed 2. It starts at 12 s, when three members begin to double-spend under the flood, and so before any newcomer. Seed 4 has the same collapse with one server.
The median latency is then 10 to 20 s for up to 20 s, and voters fall behind and are suspended. That collapse was not traced, and it should come first.

Another run showed a strict attempt that lasted its whole timeout of 32 s without a checkpoint. Its named voter was probably a cheat.
