# Bug 2931: after a lost voter, each `collect` with a bulk list exits with 3

- **Found by** the tester of the later fixes to settlement, a model, on real processes. It is open, with no test, and no fix has been tried.
- **Steps.** The till or one voter is lost, and other staff of that stall answer.
- **Cause,** by reading. The fix of bug 2803 requires each voter of the last certificate.
- **Proposed fix.** Name such a stall as `NOT DELIVERED`, or let a recorded decision excuse the device.
