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

## Suspension

A silent voter slows every election, so the threshold is 4 s and 8 blocks, far below the 15 s limit. It was chosen by
reasoning and not tuned on a radio. Each block counts for at most 1 s, because block time leaps after an idle period, and
at least 5 ms, because block time stands still after most clocks are set back and would otherwise suspend nobody.

A voter with no ordered event yet gets 10 s and 20 blocks. With 6 s and 12 blocks, joiners on `shared_unicast` learned of their
admission 7 to 10 s late and were suspended repeatedly. The rule itself gives a minority no lever: a voter's frontier moves when any
famous witness descends from its event, and block time is a median. The false suspensions under attack were of joiners whose
catch-up took longer than their frame buffer (`catch-up.md`).
