# From a join or wake to the first final payment

## Problem

At peak load that wait was 3 to 6 s, against a limit of 3 s. All figures are from the simulator, with 75 to 80 members at 150 transfers/s, one run each.
A trace of 15 arrivals showed two steps in series:

| Step | Wake | Join |
| --- | --- | --- |
| The server's request for a checkpoint is ordered | 0.9 to 1.0 s | The same |
| 14.5 kB of state and 3.9 kB of anchors arrive, in the airtime between 68% and 90% | 1.2 to 1.5 s | The same; the 8 kB of keys go during the first step |
| The `Resume`, which needs that checkpoint, is ordered and makes the member current | 0.6 to 1.9 s | 0.7 to 1.6 s, with the `Join` and the payment |

A woken member's payment was final at its payee after 0.9 s. Only the payer could not report it.

## Changes

| Change | Before, s | After, s |
| --- | --- | --- |
| A returning member signs a `Barrier` ahead of its payment | 3.4, 4.7, 2.7, 3.2, 4.6 | 2.4, 2.4, 2.7, 3.0, 2.6 |
| A pause of 1.5 to 3 s in a busy group starts a sync at once, and not after the block timeout | 3.9 | 2.9 |
| A newcomer takes the payee's account from its pinned roster, and sends `Join`, `Barrier` and payment before it has a ledger | 3.9, 3.3, 3.3, 4.7, 5.1, in a run with more churn | 3.0, 2.5, 2.4, 2.7, 2.3 |

With all three, 100 s of `peak` with shorter sleeps had arrivals of at most 3.2 s instead of 4.2 s, and p99 latency 892 instead of 921 ms.

These runs also include the [correction of the delivery ratio](backlog-after-outages.md), and other changes of the release:

| Run | Arrivals: median, maximum | Latency, p99 |
| --- | --- | --- |
| 160 s of `peak`, seeds 7101 and 7102 | 2.7, 5.0 s and 2.5, 3.6 s | 1,010 and 936 ms |
| 115 s of `pocketed`, seed 7101 | 5.3, 10.8 s; release 0.5.0 had 8.4, 16.5 s | 1.7 s; release 0.5.0 had 1.2 s |

Both still miss their limits for arrivals, of 3 and 8 s. The 5.0 s was one of three arrivals within 2 s, and needed a second checkpoint.

The payment cannot be the proof itself: another device of the key can have signed the same bytes for a repeated id, long ago. A `Resume` cannot go first either. It must name a
recent checkpoint, and it would replace the id of a voter that is still in the roster.

A newcomer's early entries name the digest of an empty account, so they have no effect if the key has a history. An invented pin could name a wrong account, as it could with an invented
checkpoint. A payee outside the pinned roster, a ticket and any request other than a transfer or a top-up still wait for the ledger.

It costs one log entry per wake with a pending request, and a roster of about 37 bytes per voter for a newcomer. A host's `Barrier` also requests a checkpoint.

## What is left

The floor of this design is about 2.2 s, and one lost round trip or a pending checkpoint takes an arrival above 3 s. None of these was built:

| Idea | Estimated gain |
| --- | --- |
| Query the own records as soon as the state has decoded, or send them with it | 0.2 to 0.3 s, when the checkpoint covers the payment |
| One blob for state and anchors. The margin for loss now goes to the signatures, which the member has usually overheard. | 0.1 s |
| Commit to the debit signatures by a hash, and fetch them later | 0.5 s; it changes the snapshot |
| Turns yield a fifth of their airtime to one stream | 0.5 s, and about 80 ms for the payments of that second |

## The tail

`queue` had arrivals of up to 7.7 s. A trace of all 58 with seed 16180001 gave these stages. The regression from 3.9 s was not bisected: p99 is the slowest arrival there, and
the same build had 9.2 and 3.5 s on seeds 1 and 2.

| Stage | Usual, s | In the slowest, s | Cause |
| --- | --- | --- | --- |
| The payment is final at its payee | 0.5 to 1.0 | 3.4 | The payee is outside the pinned roster, or is arriving too. **Open.** |
| The checkpoint is installed | 1.2 to 1.8 | 4.3 | A small blob lacks one symbol, and the member waits up to 2 s while its server streams to others. The server [starts another checkpoint](bugs/bug-1752-checkpoint-abandoned-for-a-short-segment.md), or leaves. |
| The member is level | 0 | 6.7 | [Frames from before the absence](bugs/bug-1751-old-frames-read-in-a-later-epoch.md). Or a few gaps are left to the decoder, whose equations include ordered events that nobody pulls. |
| Its own records and the chain from genesis arrive | 0 to 0.2 | 2.2 | A lost query, or a wait behind other members' streams |

These changes were measured only together. Most apply only to broadcast media, because a mesh formed in 26 s with them and in 23 s without (means of five seeds).

- A request for which the server waits is sent twice. While others sync, one follows every four symbols per requester.
- A blob with under a round trip of symbols after it gets the last blob's margin, and a short answer precedes long ones.
- Short segments precede the anchors. A newcomer gets its pinned roster with a held checkpoint too.
- After an install, every gap is pulled at once. In a stalled group that lengthened a renewal of 35 voters from 13.1 to 14.5 s (means of seven seeds), so it applies only while the group orders.

In `failure_at_peak`, 20 voters waited 5.7 s for a state of which 3 s were [a stopped stream](bugs/bug-1750-stream-stops-after-a-surge.md). The first fix raised the server's limit while it had a
stream, and gained nothing: one offer before the stream had already set the next grant 3 s ahead.

## Results of those changes

One simulated run per figure, in seconds, with seed 16180001 unless stated. The later build also has that day's changes for crowded channels.

| Run | Before | After | Limit |
| --- | --- | --- | --- |
| `queue`, slowest arrival; also with seed 1 | 7.7; 9.2 | **4.1; 5.7** | 2.5 |
| `peak`, slowest arrival; also 150 s with seed 2 | 3.4; 3.0 | **3.3**; 2.9 | 3 |
| `peak`, payments' p99 in those runs | 0.92; 0.88 | **0.99**; 0.88 | 0.95 |
| `failure_at_peak`, slowest arrival | 7.1 | **4.4** | 4 |
| `failure_at_peak`, unaffected payments' p99 | 1.22 | **1.27** | 1.2 |
| `mass_return`, backlog | 19 | **26** | 15 |
| `mass_return`, slowest arrival | 17 | 30 | |

`queue` with seed 3 had 3.1 s. `steady` (60 s), and on an earlier build with seed 1 `market`, `food_stalls` and `walk_up`, met their limits.

**The losses in `mass_return` and in the payments of `peak` were not traced, and each rests on one seed.** The first suspect for both is the exemption of the `Sync` class during a surge.
What is left of `queue`'s tail are arrivals that overlap, a server that leaves, and the chain from genesis, which a newcomer fetches only after its checkpoint.
