# A dishonest inviter got a wiped member expelled

Found by the core tester, a model. The member joined with an invite from a copy of the founder, got its former voter id there, and signed events that conflicted with its earlier ones.

**Cause.** A joiner took its first usable id from the branch that its invite pinned.

**Fix.** The counter holds the last id under which the device signed, and a later store uses only higher ones. A store signs its first event only once it has a certificate chain from genesis.

**Test.** `wiped_member_does_not_sign_under_its_former_id_on_the_branch_of_a_dishonest_inviter`.

**Costs and dropped attempts.** The founder can still do this to a member on a new device, because it can sign a chain from genesis alone.

**Still open.** `member_on_a_new_device_does_not_vote_under_its_former_id_on_the_branch_of_a_dishonest_inviter` is expected to fail. No rule on the node can fix it: a device with only
the key gets the same inputs as in an honest first join, where it must vote. These options were worked through, and not built:

| Option | Finding |
| --- | --- |
| Trust only an id that other voters than the founder have certified | The first joiner could never vote, and the founder can invite keys of its own. |
| Skip a random number of ids | The founder assigns them, so this lowers only the odds, and delays every join. |
| Ask a user whose key is older than the device | A returning member's true answer is the same in a real recovery, and the branch can replay its first `Join`. |
| Sign each event together with the entry that admitted its voter id | The two events would no longer conflict. It changes what events and fork proofs sign, which needs a new format version. |
