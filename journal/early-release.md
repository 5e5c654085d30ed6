# Early release of a block's slots

## Problem

With one election per block, an event waits for four message phases that start only once a quorum of its block's
candidates exist. The channel model put p99 at 1.47 s for that design, against a goal of 1.0 s.

## What each part gains

`cargo run --release -p huddle-consensus --example latency`: 80 voters, a period of 200 ms, and delays of 60 to 150 ms. The
figures are p50 / p99 in ms from an event's creation to its release, each the worst of seeds 1 to 3. Each row removes one
part, with a temporary switch.

| Design | All present | One voter silent | Another falls silent every 10 s |
| --- | --- | --- | --- |
| Chosen | 469 / 492 | 588 / 615 | 593 / 812 |
| No unanimous rule | 585 / 612 | 588 / 615 | 593 / 812 |
| No unanimous and no certified rule | 859 / 966 | 871 / 972 | 880 / 975 |
| Release only whole blocks | 573 / 672 | 698 / 792 | 704 / 860 |
| Slots by voter id | 548 / 646 | 684 / 776 | 690 / 860 |
| No deferral of voters that are a period late | 472 / 531 | 597 / 657 | 601 / 787 |
| Every voter has a slot, silent ones last (so no deferral either) | 472 / 531 | 660 / 788 | 668 / 814 |
| Starting design: whole blocks, votes only, every voter | 853 / 977 | 860 / 988 | 867 / 1002 |

The first plan put silent voters last. But the block still ends only when the full election has rejected them, and the next
block's first slots wait for that. Giving them no slot removes the wait.

## Slot order

Ranking by the size of the live ancestry was not built: every candidate in the first link delay of a block has no live
ancestor, so they tie. Timestamps have a resolution of 250 ms. The mean of the parents' estimated times needs neither, and
had converged within the 5 s warm-up from starts spread over three periods.

A frontier that is not a cut in time sustains itself: one voter's candidate stays more than a period late, and holds up the
next block. Deferring that voter for one block repairs it.

| Smoothing divisor | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| p99 on a DAG recorded from gossip, 20% loss, 2 silent | 667 | 618 | 607 | 603 |
| The same, 40% loss, 1 silent | 838 | 783 | 759 | 753 |
| p99 on the synthetic DAG, voters' periods 10% apart | | 518 | 549 | |

Chosen: 4, because the pacer makes the periods nearly equal. Figures for recorded DAGs are for an observer that gets each
event as it is created.

## When the fallback election runs

Wrong guess: requiring a quorum of famous voters costs nothing. On the fading radio, stale views spread the offsets, deferral
leaves exactly a quorum of slots, and about one candidate per block is late. The fallback ran in about half of the blocks.

| Two recorded fading DAGs, p50 / p99 | Seed 1 | Seed 2 |
| --- | --- | --- |
| Fallback below a quorum | 3218 / 7228 | 3250 / 7956 |
| Fallback at `f` or fewer, which never happened | 2420 / 4505 | 2445 / 5181 |
| Only 2 slots per block | 1981 / 3789 | 2052 / 4081 |
| Only 8 slots per block | 2112 / 8621 | 2038 / 4014 |

Few slots cost 90 to 180 ms at p99 on the plain radio, and leave too few timestamps for a safe block time. They were dropped.

With a threshold of `f`, the fallback cannot occur without forks, and no test reached it. The chosen threshold is half of the
roster: at 80 voters it takes at least 14 empty slots, and the random tests reach it in small rosters.

In the fading runs, the limit on uncertified own events made voters with stale views skip turns. At limits of 6, 12 and 24,
about 140, 70 and 55 slots in 105 s needed the voted rule; p99 was too noisy to rank them. A higher limit also means more
events to fetch when a partition heals. The limit is now 8 at 80 voters, as a compromise that was not measured by itself.

## Lagging voters

A voter that returns from a short pause cites old parents, which gave it an offset of up to -8 periods. It then had the first
slot, only a quorum of slots remained, and the smoothed offset took eight blocks to recover. Ranking such offsets last, and
adopting a late jump at once, took p99 from 1,677 to 979 ms on 38 s of peak load with three absences of 2.5 to 4.8 s. The two
parts were not measured separately. With 5% collisions they gave 1,813 against 1,898 ms, and on 40 s of the fading radio 8,054
against 6,755. Each is one simulation.

## Passing a slot

Each silent departure put 5 to 50 transfers above 1 s, in all 0.8% of `peak.toml`. The votes that reject an absent candidate
come four phases after the block's start, wherever its slot is. A round-1 vote may be any function of the voter's chain, so
it can turn to no as soon as the slot is overdue. Simulated p99 in ms, by how many voters must have seen the next slot:

| Case | Over a third | Over half | Never |
| --- | --- | --- | --- |
| 80 members, 12 killed in 30 s | 894 | 915 | 1,044 |
| 80 members, 5% collisions | 2,359 | 2,145 | 1,880 |
| 20 members | 449 | 488 | 452 |
| 5 members | 1,401 | 885 | 373 |

An event that is late by about the deadline splits the votes, which costs more than waiting would. In a small group an
ordinary loss does that, hence a fixed threshold of 36 voters. A collided event that is repeated a period later does it too.

Not built: passing after a count of later events. A node that lacks the candidate still sees all events of the next link
delay, so the count would have to depend on the radio.

## A missing commitment

With one silent voter, no slot was unanimous. The missing and the dishonest voters may all dissent, so the rule can spare
`t` commitments while `t + f` dissenters lose every round-2 vote. At 80 voters that is one for a candidate and none for an empty slot.

The bound for a candidate rests on the tie, which counts as yes. That looked unsound for the candidate's unseen twin, on which the same
`t + f` dissenters vote yes and would win the tie. But a twin makes the slot's voter one of the `f`, and its only certified witness
supports the certified candidate. Hence the further condition that the commitments are a quorum. The model check finds a conflict at
`t + 1` for every size from 4 to 25.

30 s of `steady.toml` with `min_voters = 80`, simulated on seeds 701 to 703, with builds that differ only in `t`:

| Case | Rule | p50, ms | p99, ms | Slots in two phases |
| --- | --- | --- | --- | --- |
| All present | `t = 0` | 673, 677, 673 | 1,196, 909, 899 | 93 to 96% |
| | `t = 1` | 642, 650, 640 | 818, 1,465, 1,133 | 95 to 98% |
| One voter killed | `t = 0` | 714, 721, 714 | 1,257, 903, 904 | 0% |
| | `t = 1` | 650, 649, 648 | 824, 1,089, 858 | 94 to 95% |

The median gains 30 ms with all present and 68 ms with one silent voter. These runs show no effect on p99, which single late events
dominated in both builds. On the ordering model alone, p50 / p99 fell from 469 / 492 to 452 / 478 ms. Two silent voters, or one in a roster
of `3f + 1`, still cost the third phase.

## What is left

Not built: a two-phase rule with a quorum of commitments. It would show that a candidate is famous under `d = 2`, but not that
its unseen twin is not, so positions could still change.
