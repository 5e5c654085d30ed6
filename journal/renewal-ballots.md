# Agreeing on a cut when a key has two devices

## Problem

The first negotiation assumed that cuts only grow. A second device of a key changes the cut's `Resume`, and an old device that returns removes it. Voters then signed
different cuts, or could not leave a renewal that nobody needed. The model check had one device per key and no check for deadlock.

## Options

| Option | Finding |
| --- | --- |
| Follow any voter that has signed, as before | The signer may be a device that the others have passed. One voter follows it while another signs the later cut. |
| Let a voter sign again for a later cut | Unsafe: both cuts can complete, each with one device of a key. |
| A key that counts as lost stays lost | An intact quorum could never cancel. |
| One voter decides | Which voters are intact is itself disputed. |
| Ballots, in which every voter endorses (chosen) | A voter that has passed a signed cut endorses it again in a higher ballot. Cancelling is a ballot with no endorsement. Only voters that the cut counts as intact are bound, since the safety argument never relied on the others. |

Replays make the ballots unbounded, and the first exhaustive check ran out of 12 GB. It now enumerates three devices with at most seven distinct announcements, and takes
random paths through larger groups.

## What remains

A voter that has signed is not released by a cancellation. If the stores are lost again before any later event is ordered, the others hold events beyond its cut, and the
group stops with `too_few_intact_voters`.
