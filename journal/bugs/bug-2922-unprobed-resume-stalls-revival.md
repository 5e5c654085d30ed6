# Bug 2922: a `Resume` just before an outage stalls a group with four of five voters present

- **Found by** the tester of the later fixes to kitties, a model, on real processes. It is open.
- **Steps.** Five vote. A sixth wakes, and within a second two voters leave range. One pays. The payer and the sixth go, and the two return. The sixth gets a vote, and nothing is final. 0.5.0 stalls too.
- **Cause.** The quorum goes after the `Resume` is signed and before its roster change is certified. The four complete that change at the revival.
- **Wrong guess.** The exemption from [probes](../quorum-probes.md) was blamed. A probe only moves the window. These are the delays from the wake to the outage that stall the group,
  in the device simulation with a link delay of 5 ms, in steps of 40 ms:

  | Rule for the `Resume` | Idle group | 10 payments/s |
  | --- | --- | --- |
  | A quorum was heard within 3 s, as now | 160 to 440 ms | 280 to 520 ms |
  | A quorum is heard after the node is otherwise ready | 160 to 440 ms | 320 to 560 ms |
  | Always probe | 160 to 440 ms | 440 to 640 ms |

  Both alternatives delay the vote, so neither was kept.
- **Failed attempt.** A voter withheld its signature of a checkpoint that adds voters while it missed one, and those whom it heard were no quorum of the next roster. The prototype ran
  with delays of 160, 230, 300, 370 and 440 ms:

  | Present at the end | Now | With the prototype |
  | --- | --- | --- |
  | The four | All five cases stall. | Three stall. In the other two payments are final, and the idle group makes about 810 blocks per minute with no checkpoint. |
  | The four and the sixth | The sixth votes in all five, and the group falls idle. | In three the sixth gets no vote, and the idle group makes 790 to 830 blocks per minute with no checkpoint. |

  A signature that was given before the outage cannot be withdrawn, and a voter cannot hear a member that waits for its vote. A pending checkpoint also blocks every later one, so
  the journal grows without bound and nobody can join or leave. A fix needs a ledger rule that cancels a pending checkpoint.
- **Test.** Expected to fail: `member_that_wakes_as_the_quorum_is_lost_gets_no_vote`. The group continues once the payer or the sixth returns.
