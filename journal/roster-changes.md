# Sizing roster changes

## Problem

80 members must form from one founder quickly, but joiners can vanish, and nothing is ordered once a third of the roster
is silent. The figures are from the ledger's tests, in which every live voter has one event in each block.

## Additions

| Option | Result |
| --- | --- |
| One voter per epoch | 79 epochs by arithmetic; not built |
| Continuing voters are a quorum of the new roster | Unsafe for liveness: 4 live voters admit a fifth, who vanishes, and the five then admit two more. 4 of 7 is no quorum. |
| Only voters with a recent ordered event count (chosen) | 12 epochs in at most 25 blocks. 30 joiners who all vanish never cost 3, 4, 7 or 20 live voters their quorum. |

When capacity is short and newcomers have no ordered event yet, the next batch waits for them, for at most 1.5 s and 3 blocks. The first
version waited even when another change was starting a checkpoint anyway. Two cheats who alternately resumed could then keep
a newcomer in every roster and starve a crowd of joiners. The wait now applies only if nothing else changes.

## The first change

A roster of one or two depends on a newcomer at its next step whatever the batch, and a large batch needs only two-thirds of its
newcomers. So it waits for 0.5 s without a further request, and adds many at once.

| First batch | Formation in the simulator |
| --- | --- |
| One voter | 30 members: 6.8 and 7.1 s. Four such groups on one channel: 34 and 65 s. |
| Up to 128 | 80 members: 7 s instead of 11 s, but p99 was 1.8 to 2.4 s for the next seconds, until the turns had settled. |
| Up to 32 (chosen) | 30 members: 4.6 and 4.9 s. Four groups: 29 and 46 s. 80 members: no gain. |

Starting a checkpoint in the block that changes the roster should save a block per epoch. In one run of `pocketed` it moved the worst
suspension from 4.7 to 4.4 s and the median from 3.3 to 3.4 s, so it was dropped.

## Periodic checkpoints

A lone payment adds about 1.5 s of active time, so every seventh started a checkpoint that cost as much as the payment. Above
8 voters a periodic checkpoint now also waits for 2,500 events, which is every fourteenth payment among 30 voters.

## The fallback timeouts

[Reports](suspension.md) suspend most silent voters. The fallback is 4 s and 8 blocks. Each block counts for at most 1 s, because
block time leaps after an idle period, and at least 5 ms, because it stands still after most clocks are set back.

A voter with no ordered event yet gets 10 s and 20 blocks. With 6 s and 12 blocks, joiners on `shared_unicast` learned of their
admission 7 to 10 s late and were suspended repeatedly.
