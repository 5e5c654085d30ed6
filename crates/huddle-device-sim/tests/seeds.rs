//! Runs the first seeds. `huddle-device-sim replay SEED` prints the trace of one that fails.

use huddle_device_sim::{Report, run_seed, sum_counts};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

const SEED_COUNT: u64 = 128;

/// The seeds must reach each of these, or else they show little.
const REQUIRED_COUNTS: &[&str] = &[
    "answer.applied.ok",
    "answer.moved",
    "answer.rejected.draw_overlap",
    "answer.repeated_on_other_device",
    "call.buy.crashed",
    "call.delete.ok",
    "call.delete.unconfirmed_copy",
    "call.leave.ok",
    "call.refund.ok",
    "call.reopen_stall.ok",
    "checked.debts.counted_original",
    "checked.debts.expenses",
    "checked.debts.foreign_pending_entry",
    "checked.debts.settled",
    "checked.deletion",
    "checked.failover",
    "checked.final_payout.decided",
    "checked.final_payout.proven",
    "checked.final_payout.reserved",
    "checked.intent.join",
    "checked.intent.leave",
    "checked.late_mark.overdue",
    "checked.late_mark.timely",
    "checked.late_refund",
    "checked.left_phase",
    "checked.lookup.found",
    "checked.lookup.refused",
    "checked.payouts.several_batches",
    "checked.receipt.one_voter",
    "checked.receipt.several_voters",
    "checked.reissue.exact",
    "checked.reissue.refused",
    "checked.settlement.exact",
    "checked.settlement.exit_3.exact_takings",
    "checked.settlement.receipt_beyond_statement",
    "checked.settlement.top_up",
    "checked.silence",
    "checked.tickets.exact",
    "checked.withdrawal",
    "fault.crash_at_sync",
    "fault.move",
    "fault.partition",
    "fault.replace_from_key",
    "fault.restore",
    "fault.return_to_old_device",
    "fault.second_device",
    "fault.suspend",
    "fault.wipe",
    "group.running",
    "notice.renewal_needs_all_voters",
    "purchase.chosen_id",
    "purchase.new_id",
    "repeat.paid.after_store_loss",
    "repeat.paid.at_other_stall",
    "repeat.paid.on_other_device",
    "repeat.unpaid.on_other_device",
    "request.resent",
];

#[test]
fn seeds_reach_the_hard_cases_and_violate_no_oracle() {
    let reports: Vec<Report> = (0..SEED_COUNT).into_par_iter().map(run_seed).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert!(report.violations.is_empty(), "seed {seed}: {:?}", report.violations);
    }
    let counts = sum_counts(&reports);
    let missing = Vec::from_iter(REQUIRED_COUNTS.iter().filter(|name| !counts.contains_key(*name)));
    assert!(missing.is_empty(), "no seed reached {missing:?}");
}

#[test]
fn equal_seeds_give_equal_traces() {
    (0..8).into_par_iter().for_each(|seed| assert!(run_seed(seed) == run_seed(seed), "seed {seed} does not replay"));
}

/// Bug 1772. A change to the protocol or to the simulation redraws this seed, so huddle-node has a directed test too.
#[test]
fn id_that_an_imported_key_has_paid_is_not_paid_again_after_a_redirect_of_the_first_device() {
    let violations = run_seed(104_027_726).violations;
    assert!(violations.is_empty(), "{violations:?}");
}

/// Bug 1773. A change to the protocol or to the simulation redraws this seed. `journal/bugs/` has the sequence.
#[test]
fn request_that_is_signed_during_the_dissolution_gets_a_result_from_three_of_four_voters() {
    let violations = run_seed(104_028_344).violations;
    assert!(violations.is_empty(), "{violations:?}");
}

/// Bug 1595. A change to the protocol or to the simulation redraws these seeds. `journal/bugs/` has the sequences.
#[test]
fn devices_converge_after_a_lost_record_a_second_device_or_a_clock_step() {
    for seed in [105_006_168, 105_008_727, 105_009_451] {
        assert_eq!(run_seed(seed).violations, Default::default(), "seed {seed}");
    }
}

/// Bug 3140. A change to the protocol or to the simulation redraws this seed.
#[test]
fn leave_of_a_stall_replaces_the_join_of_its_failover_stall() {
    assert_eq!(run_seed(300_002_397).violations, Default::default());
}

/// Bug 1595. A sole voter restores a backup from before every held certificate. A change can redraw the seed.
#[test]
fn sole_voter_that_restores_an_old_backup_says_that_its_group_has_stopped() {
    assert_eq!(run_seed(105_009_608).violations, Default::default());
}

/// Bug 3669. A change to the protocol or to the simulation redraws this seed. `journal/bugs/` has the sequence.
#[test]
#[should_panic(expected = "bug 3669")]
fn kitty_of_two_converges_after_a_retired_device_has_taken_the_renewed_id_and_stopped() {
    let violations = run_seed(540_028_039).violations;
    let is_renewal_stalled =
        |message: &String| message.contains("Leaving") && message.contains("renewal_needs_all_voters");
    assert!(!violations.get("convergence").is_some_and(is_renewal_stalled), "bug 3669: {violations:?}");
    assert_eq!(violations, Default::default());
}

/// Runs `seed`, and panics with `bug_number` only if `oracle` reports `symptom`. A change to the protocol or to the simulation redraws the seed.
fn assert_seed_passes(seed: u64, bug_number: u32, oracle: &str, symptom: &str) {
    let violations = run_seed(seed).violations;
    let has_symptom = violations.get(oracle).is_some_and(|message| message.contains(symptom));
    assert!(!has_symptom, "bug {bug_number}: {violations:?}");
    assert_eq!(violations, Default::default());
}

#[test]
#[should_panic(expected = "bug 3860")]
fn customer_that_leaves_with_an_unanswered_purchase_regains_its_value_within_the_oracle_timeout() {
    assert_seed_passes(550_017_261, 3860, "tickets", "306 that is neither spent nor spendable");
}

#[test]
#[should_panic(expected = "bug 3861")]
fn submissions_end_in_a_dissolved_kitty_whose_entries_every_member_has_deleted() {
    assert_seed_passes(550_015_108, 3861, "convergence", "has pending submissions after the dissolution");
}

#[test]
#[should_panic(expected = "bug 3862")]
fn restored_voter_leaves_catching_up_after_every_other_store_is_lost() {
    assert_seed_passes(550_005_142, 3862, "convergence", "transient phase: CatchingUp");
}

#[test]
#[should_panic(expected = "bug 3863")]
fn debts_list_a_withdrawn_request_after_its_author_has_joined_again() {
    assert_seed_passes(550_008_761, 3863, "debts", "it no longer lists \"id1\"");
}
