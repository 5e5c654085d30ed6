# Tests of the situations that have broken similar systems

`cargo test NAME` runs one test.

| Situation | Test |
| --- | --- |
| The quorum is lost for an hour, then returns | `an_hour_without_a_quorum_costs_no_memory_and_ordering_resumes` |
| Power fails at each write, and the node restarts with no peer in range | `power_loss_at_each_write_causes_no_fork_and_keeps_the_voter_id` |
| A node hears its own old events, or restores a backup several epochs old | `an_empty_disk_never_signs_under_its_former_voter_id`, `an_old_disk_in_the_same_epoch_is_detected_and_gets_a_new_voter_id`, `a_backup_that_is_several_epochs_old_causes_no_fork` |
| One DAG with forks, nested forks and late first events arrives in many orders | `outputs_match_the_literal_implementation` |
| Each half of a group gets a different side of a fork | `halves_that_hold_different_sides_keep_accepting_each_other` |
| A node resumes from each checkpoint in turn | `a_node_that_restarts_after_each_checkpoint_keeps_the_same_log`, `random_history_conserves_money_and_resumes_from_every_checkpoint` |
| A snapshot's signatures fit only the roster inside it | `checkpoint_signed_only_by_its_own_roster_is_refused` |
| Load stops, and later a single transfer arrives | `a_group_becomes_idle_after_load_and_wakes_for_one_transfer` |
| Thousands of checkpoints and epochs pass | `state_stays_flat_over_thousands_of_blocks_and_epochs`, `snapshot_does_not_grow_with_two_thousand_epochs`, `state_does_not_grow_with_the_number_of_epochs` |
| A member sleeps across several prunings | `a_member_that_sleeps_across_several_prunings_catches_up_and_backfills` |
| A forker's short branch cites every honest tip, and its long branch nothing | `short_branch_that_cites_every_tip_hides_no_honest_voter` |
| A node sees the yes branch of a forker's witness, crashes, then sees the no branch | `restart_on_the_other_branch_of_a_voting_witness_gives_the_same_blocks` |
| An event has a false parent hash exactly at one node's frontier | `false_parent_hash_at_the_frontier_does_not_stall_nodes_one_block_behind` |
