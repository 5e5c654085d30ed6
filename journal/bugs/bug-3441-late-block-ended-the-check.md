# Bug 3441: a late block gave a price code of a lost till

- **Found by** the new test of bug 3440, which failed once on a loaded machine: a standby showed a code of the paused till.
- **Cause.** Any executed block ended the probes, also one that the till had sent before the check. A customer repeats its `Hello`, but a check is not repeated.
- **Fix.** The first block during a check does not end it.
- **Test.** `one_late_block_does_not_end_a_check`. On real processes, eight stalls at a time on one core, 13 of 40 standbys showed the paused till's code within 0.3 s before the fix, and none of 40 after it.
- **Cost.** A check at a running till waits for an answer or a second block.
