# Bug 2922: an unprobed `Resume` stalls a group with four of five voters present

- **Found by** the tester of the later fixes to kitties, a model, on real processes. It is open, with no test, and no fix has been tried.
- **Steps.** Five vote. A sixth wakes, and within a second two voters leave range. One pays. The payer and the sixth go, and the two return. The sixth gets a vote, and nothing is final. 0.5.0 stalls too.
- **Cause,** by reading. In `check_quorum`, `is_quorum_in_range` and `is_ordering` both hold for a moment after the quorum has gone.
- **Proposed fix.** Always probe, and remove the cost of that in another way: [quorum probes](../quorum-probes.md).
