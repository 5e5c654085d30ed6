# Suspending silent voters

## Problem

With `r` silent departures per second, a suspension delay `D` and `S` voters that stay, the quorum holds while
`r * D < S / 2`. Half of 80 vanishing in ten seconds needs `D` under 5 s. It was 6 s under load and 35 s when idle, and
`pocketed` lost its quorum for as long as the phones were away. Separately, one notice of sleep stopped a group for good if
others had departed unnoticed: 7 voters with 2 gone became 6 with 4 live.

`D` is the silence, plus about 0.7 s until the order shows it, plus one checkpoint cycle of about 1 s, plus up to another
if a checkpoint is already pending.

## Options

| Option | Result |
| --- | --- |
| Shorten the ledger's 4 s and 8 blocks | Not built. The order cannot tell a departed voter from a live one whose events are late, which is what congestion, fades and floods produce. The timeout would also be frozen in the format. |
| A threshold that adapts to recent silences | Not built. It suspends falsely at the start of a disturbance, before it has adapted, and cheats can raise it. |
| Each voter reports whom it no longer hears; a majority in one block suspends (chosen) | `exodus`: p99 2.6 s. `pocketed`: keeps its quorum, median 3.2 s and maximum 4.1 s. No false suspension in two runs each of `peak` and `fading`. |

A report costs 3 to 15 bytes in about four events per voter, and adds no state: it only raises the voter's silence to the old
threshold, which remains as the fallback for a voter that is audible and never ordered.

A threshold of `f + 1` reports would let the cheats and one honest voter with bad reception suspend anybody. A quorum of reports
does not fit into one block when the live voters are barely a quorum, which is when it matters.

Silence is counted in rounds in which a majority was heard. Wall time would report everybody after a channel-wide pause. Blocks
arrive in bursts after one.

## What is still missed

`pocketed` has a worst suspension of 4.1 to 4.8 s against a target of 3.5 s. A voter that just misses a checkpoint waits for two
cycles, so 3.5 s would leave two rounds for the detection.

Four groups of 30 that form at once overload their channel, and live voters are then unheard for 2 s and more: 2 to 24 false
suspensions per run, against none in one run of release 0.1. Slowing the reports by the square of the group's share of the channel
did not help (9 to 21), and was dropped. The overload is the cause to remove.

## Idle groups

The monitor's 27 s and 14 pings became 3 s plus 0.3 s per voter, at most 13 s, and 9 pings. Suspension takes at most 8 s among 5 voters and
17.3 s among 80, and an idle group of 80 uses 2.1% of the channel. Heartbeats were estimated at 235 bytes per voter and
interval against 260 for overheard pings, which was not worth a second mechanism.

## Notice

"Heard since the request" cannot be read from the frontier alone, because an idle group leaves its last events unordered, and
they move a departed voter's frontier when the group wakes. The notice's event descends from nearly all of them, so the ledger
ignores the notice's block and the next. Tracking ancestry would be exact, at the price of a map in the snapshot.

Making the certificate need a quorum of the next roster, as in joint consensus, was rejected: a checkpoint that a quorum has
signed cannot be abandoned, so it would stay pending for good.

The floor used to retain silent voters before sleepers, which keeps the ones that never return. It now retains those heard last.

A `Leave` is not held back once every other voter is heard or silent, even if the floor then leaves no live quorum. The leaver
walks off either way, and a roster that retains it could never recover.

When 8 of 12 slept together, the sleepers could turn their radios off while only they held events that end the epoch. They now wait for the
next roster's checkpoint, as leavers did. 20 of 20 simulated runs continue.
