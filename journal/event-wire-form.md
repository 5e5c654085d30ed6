# The wire form of an event

## Problem

Latency is about 2.3 periods plus three link delays, and the period is 80 frames. So each byte of an event costs about
3.5 ms: once in its own frame and 0.7 times in repair symbols. The sizing model's event had 116 bytes: signature 64,
parents digest 20, header 12, parents 20.

## Options

Sizes are by arithmetic, except the last, which is measured.

| Parents as | Bytes at 80 voters | Drawback |
| --- | --- | --- |
| Voter and sequence of about 35 tips, with a digest of their hashes | 90 | Verifies before its parents arrive, which ordering cannot use |
| Low 2 bits of every voter's sequence | 20 | A receiver two periods behind misreads it; 80 parents to hash and store |
| Bitmap of tips, and 1 parity bit each | 14 | Tolerates a slightly wrong ancestry |
| Change of every voter's sequence since the self-parent, Rice-coded | 8 | 80 parents to hash and store |
| Bitmap of tips; each is its voter's first event outside the self-parent's ancestry | 10, and 14 when any tip skips an event | Needs the exact ancestry of the self-parent |

The last was chosen. A whole event without entries measures 80.4 bytes at 80 voters and 68.6 at 5.

## What it costs elsewhere

A node that starts from a checkpoint has no self-parents, so snapshots come with anchors (hash, timestamp and ancestry
of each voter's last events). Three events per voter were the first guess; small groups have more in flight and get up
to 16. A forked parent makes the form ambiguous: the receiver tries up to 32 combinations and then asks for hash
prefixes, and voters stop citing a known forker.

Turn-taking in roster order would shrink the bitmap to a range, about 4% of a frame. It needs phase synchronisation,
whereas random phases cost only about one frame time of queueing at 67% load, so it was not built.
