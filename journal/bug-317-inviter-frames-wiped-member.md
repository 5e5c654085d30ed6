# A dishonest inviter got a wiped member expelled

Found by the core tester, a model. The member joined with an invite from a copy of the founder, got its former voter id there, and signed events that conflicted with its earlier ones.

**Cause.** A joiner took its first usable id from the branch that its invite pinned.

**Fix.** The counter holds the last id under which the device signed, and a later store uses only higher ones. A store signs its first event only once it has a certificate chain from genesis.

**Test.** `wiped_member_does_not_sign_under_its_former_id_on_the_branch_of_a_dishonest_inviter`.

**Costs and dropped attempts.** The founder can still do this to a member on a new device, because it can sign a chain from genesis alone.
