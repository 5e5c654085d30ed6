# A block time that can step back

## Problem

A founder whose clock was a year ahead for one deposit dated every later payment a year ahead, also after the clock was
corrected and three members with right clocks had joined. Ten payments over 30 s all had one time. There were two causes:
the block time never decreased, and a record's time was an unsigned offset from the founder's clock at creation. The
frozen time also fed every ledger rule that measures the step between blocks.

## Options

These were compared by argument; only the last was built.

| Option | Finding |
| --- | --- |
| Date a record by its creator's clock alone | No ordering change, but a phone whose clock was reset dates its payments decades back, and the block time stays frozen. |
| Drop the `max` with the previous time | The old formula protects only against high timestamps. With a bare majority famous, dishonest voters could pull the time back at will. |
| Step back to the famous voters' median | Safe, but with skewed clocks the median moves with the famous set, so the time oscillates and each upward swing counts as elapsed time. With three voters, the one fast clock wins whenever two are famous. |
| Clamp the previous time to the range in which the whole roster's median must lie | Chosen. Absent voters count as minus infinity for the lower bound and plus infinity for the upper. The true median is always inside, so the time never oscillates, and a minority moves it in neither direction. |

The cost: dishonest voters can hold the time still in a block in which at most half of the roster is honest and famous.
Before, that took a block with at most `2f` famous voters.

The record's offset now wraps modulo 2^32 seconds, which covers 1970 to 2106 from any creation time and stays short in the
usual case. A sole voter's record ignores the previous block's time, which is only an older reading of the same clock.

## Result and remainder

The same run now gives ten distinct times, the last within 1 s. A voter whose clock is still ahead dates the entries of its
own events ahead, and with two voters the faster clock wins. Version-2 groups keep the old rule, because a restart replays
their journal.
