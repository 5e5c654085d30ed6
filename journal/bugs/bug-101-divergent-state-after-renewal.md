# Divergent state after a renewal

Found by the ordering tester, a model. After two of five voters lost their counters, honest voters confirmed different entries at one position, in 4 of 113 groups.

**Cause.** Virtual events left clock samples in the ledger, which no snapshot holds. A signer continued with them, and a node that loaded the checkpoint without.

**Fix.** A checkpoint clears every field that its snapshot omits, virtual events are not executed, and a signer loads the ledger from its store. No journal replays a renewal, so old groups get this too. A node halts with `state_mismatch` once a quorum has signed another checkpoint than its own, and the replay of a statement ends at the same event.

Two leads had the same origin: virtual timestamps shifted the voters' clocks, and a renewal with no event since its checkpoint dated its records at genesis.

**Test.** `live_execution_restart_catch_up_renewal_and_statement_replay_give_equal_state` and the tests after it; `a_node_whose_state_differs_from_the_checkpoint_of_a_quorum_confirms_nothing_more`.

**Costs and dropped attempts.** A node that diverged under 0.2.0 must delete the group and join again. Repairing it by catch-up was dropped, because its submission ids may point at wrong positions. Halting at a third of the signatures was dropped too: a group that is split 2 to 3 heals when all restart.
