# Bug 2329: a stream omitted an idle group's loss of its quorum

- **Found by** the interface tester, a model, on real processes.
- **Symptom.** The status had `needed_voter_count` 1, and the stream 0.
- **Cause.** The engine compared the missing voters only during a stall.
- **Fix.** It also compares the shortfall of an idle group, at each step and so at each heartbeat.
- **Test.** `watchers_learn_that_an_idle_kitty_has_lost_its_quorum`.
- **Cost.** None while the group orders.
