# Bug 121: a group without its first certificates reported no payment

- **Found by** the operator's tools, core and interfaces testers, all models, before any release had the bug.
- **Symptom.** A group that had lost its certificate chain under release 0.2.0 (bug 113) ordered payments after the upgrade, but every
  member stayed `catching_up`.
- **Cause.** A node reports nothing until it can export a receipt, and nobody could supply the chain. That query also blocked those for
  archived accounts and Merkle paths.
- **Fix.** A store waits only if it has lacked no chain under this release. The wait also ends once a quorum has announced that it lacks the
  chain, which covers newcomers, and new groups whose holders vanish. An unanswered query for the chain yields to the others.
- **Rejected.** A timeout: a customer with a poor link would then report a payment that it cannot prove.
- **Cost.** Such a group has no statements or receipts until a member with the chain rejoins. Its newcomers report 3 s later, plus 0.2 s
  per voter. Announcements are unsigned, so a member can end the wait of a node that has failed to get the chain for that long.
- **Test.** `members_and_newcomers_confirm_payments_after_the_group_has_lost_its_first_certificates`.
