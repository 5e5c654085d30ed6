# An abandoned renewal blocked an intact quorum

Found by the ordering tester, a model. Two of five members went back to their old devices while the fifth was gone, and nothing became final.

**Cause.** Only the order could end an endorsement, and voters that had endorsed ordered nothing.

**Fix.** A quorum of intact voters cancels the renewal by moving to a higher [ballot](../renewal-ballots.md). That alone was not enough: the group then ordered the new devices' `Resume` entries, and stopped again. So while a voter is missing, an old device that still has the vote has its own `Resume` ordered before it signs the checkpoint that passes the vote on.

**Test.** `intact_quorum_cancels_a_renewal_that_waits_for_an_absent_voter`.

**Costs and dropped attempts.** Withdrawing alone after a timeout is unsafe, because the other voters' signatures may already form a certificate.
