# Bug 3480: one flooder keeps members out of a group on `shared_unicast` (open)

- **Found by** the random campaign. All six runs that took over 170 s after their load had a flooder on this medium: 520000152, and with 5 or 12 members
  520002117, 520002360, 520002461, 520002484 and 520003048. They took 338 to 781 s. None was stuck or had a violation.
- **Symptom.** Five members join five at 250 kbit/s, and one member floods. None of six seeds converges within 90 s. Without the flooder all do within 38 s. `da87f10c` is as slow on the five campaign scenarios that were compared.
- **Trace.** On seed 520003048 the period was mostly 3 to 7 s, a block took about 3 s, and the roster grew from four voters to nine in 300 s. No node marked the flooder, because only a broadcast medium feeds the flood detector.
  So its requests are served and its events cited. That is the probable cause.
- **Wrong guess.** That the flooder's late reports slow the others, whose estimates often fell to a fifth.

| Failed attempt | Median time to converge on three seeds each of 520003048, 520002117 and 520000152 |
| --- | --- |
| None | Over 300 s, over 300 s, 146 s |
| Reports of a neighbor that sends many messages do not count | Over 300 s, over 300 s, 143 s |
| No report slows a node | Over 300 s, over 300 s, 62 s |

- **Next.** Mark a neighbor by the airtime of the messages that it sends to this node. That was not tried.
- **Test.** `newcomers_join_beside_a_flooder_on_a_slow_shared_unicast_channel` is expected to fail.
