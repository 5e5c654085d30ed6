//! Customers pay without a vote, so none of them can stop a stall.

use std::time::Duration;

use huddle_bench::backend::NodeId;
use huddle_bench::scenario::{FaultKind, Scenario};
use huddle_bench::sim::create_driver;
use huddle_engine::{EntryKind, MemberState, PageQuery, Phase, Request, SubmissionState};

use crate::{TestGroup, find_first_seed};

impl TestGroup {
    pub fn form_stall(staff_count: u32, customer_count: u32, transfers_per_s: f64, seed: u64) -> Self {
        let member_count = staff_count + customer_count;
        Self::from_settings(
            &format!("members = {member_count}, staff_count = {staff_count}, has_full_customers = true"),
            transfers_per_s,
            seed,
        )
    }
}

#[test]
fn customers_that_vanish_sleep_or_vote_to_dissolve_do_not_stop_a_stall() {
    for staff_count in [1, 2, 4] {
        let mut group = TestGroup::form_stall(staff_count, 10, 2.0, 1);
        let epoch = group.get_status(0).epoch;
        for customer in staff_count..staff_count + 10 {
            let id = "dissolve".parse().unwrap();
            let result = group
                .0
                .backend
                .call_engine(NodeId(customer), |engine, now| engine.submit(now, id, Request::Dissolve {}));
            result.unwrap().unwrap();
            group
                .wait_until(5.0, |group| group.get_submission_state(customer, "dissolve") == SubmissionState::Rejected);
        }
        group.start_fault(FaultKind::Disconnect, 15.0, staff_count..staff_count + 6);
        group.start_fault(FaultKind::Sleep, 15.0, staff_count + 6..staff_count + 9);
        group.assert_payment_within(2.0, staff_count + 9);
        group.run_for(20.0);
        assert_eq!((group.get_status(0).epoch, group.get_status(0).voter_count), (epoch, staff_count));
        group.assert_convergence();
    }
}

#[test]
fn a_customer_is_current_again_after_a_restart_a_rollback_or_a_lost_disk() {
    for kind in [FaultKind::PowerLoss, FaultKind::RollbackDisk, FaultKind::WipeDisk] {
        let mut group = TestGroup::form_stall(1, 3, 3.0, 1);
        group.run_for(5.0);
        group.start_fault(kind, 5.0, [2]);
        group.run_for(5.5);
        group.wait_for_phase(2, Phase::Following);
        let members = group.get_engine(0).list_members();
        assert_eq!(members.iter().filter(|member| member.state == MemberState::Customer).count(), 3);
        assert_eq!(group.assert_convergence().findings.transfers.rejected, 0);
    }
}

#[test]
fn idle_customers_stay_archived_until_they_pay_again() {
    for staff_count in [1, 4] {
        let mut group = TestGroup::form_stall(staff_count, 16, 0.0, 1);
        let (regular, absent) = (staff_count + 15, staff_count);
        for customer in staff_count..regular {
            group.assert_payment_within(3.0, customer);
        }
        group.start_fault(FaultKind::Disconnect, 150.0, [absent]);
        for _ in 0..30 {
            group.assert_payment_within(3.0, regular);
            group.run_for(5.0);
        }
        assert_eq!(group.get_engine(0).list_members().len() as u32, staff_count + 8);
        assert_eq!(group.get_engine(absent + 1).get_phase(), Phase::Following);
        for customer in [absent, absent + 1] {
            group.assert_payment_within(3.0, customer);
        }
        assert_eq!(group.assert_convergence().findings.transfers.rejected, 0);
    }
}

#[test]
fn a_first_payment_is_ordered_before_the_customer_has_the_ledger() {
    let mut group = TestGroup::form_stall(4, 8, 5.0, 1);
    group.run_for(10.0);
    group.0.groups_mut()[0].set_rate(0.0);
    group.run_for(5.0);
    let (takings, newcomer) = (group.get_balance(0), NodeId(12));
    // Events and the ledger are too large to reach it.
    group.0.backend.set_delivery_filter(Some(Box::new(move |delivery| {
        (delivery.receiver != newcomer.to_peer_id() || delivery.payload.len() < 80).then_some(Duration::ZERO)
    })));
    group.0.groups_mut()[0].add_newcomer();
    group.wait_until(3.0, |group| group.get_balance(0) > takings);
    assert_eq!(group.get_status(newcomer.0).log_head.length, 0);
    group.0.backend.set_delivery_filter(None);
    group.assert_convergence();
}

/// Returns whether sixteen customers at 100 purchases/s exceed a p99 of 2 s. It asserts that they stay below 4 s.
fn are_busy_customers_slow(seed: u64) -> bool {
    let mut group = TestGroup::form_stall(4, 16, 100.0, seed);
    group.run_for(20.0);
    let latency_ms = group.assert_convergence().findings.latency_ms;
    assert!(latency_ms.p50 < 700.0 && latency_ms.p99 < 4000.0, "seed {seed}: {latency_ms:?}");
    latency_ms.p99 >= 2000.0
}

#[test]
fn four_tills_carry_the_purchases_of_a_few_busy_customers() {
    for seed in 1..=3 {
        assert!(!are_busy_customers_slow(seed), "the p99 of seed {seed} exceeds 2 s");
    }
}

/// Bug 3740. On this seed the voters overestimate the overhead of a frame fivefold.
#[test]
fn busiest_customer_keeps_up_when_the_frame_overhead_is_overestimated() {
    assert!(!are_busy_customers_slow(100), "the p99 exceeds 2 s");
}

/// Bug 1175.
#[test]
fn turns_and_the_requests_of_busy_customers_together_keep_to_the_airtime_target() {
    let mut group = TestGroup::form_stall(4, 16, 100.0, 1);
    group.run_for(20.0);
    let airtime_ratio = group.assert_convergence().airtime_ratio;
    assert!(airtime_ratio < 0.72, "the airtime ratio is {airtime_ratio}");
}

#[test]
#[should_panic(expected = "bug 1175")]
fn four_tills_carry_busy_customers_on_every_seed() {
    let seed = find_first_seed(1..161, are_busy_customers_slow);
    assert_eq!(seed, None, "bug 1175: the p99 exceeds 2 s");
}

#[test]
fn purchases_lapse_while_the_quorum_is_away_and_later_ones_apply() {
    for (seed, kind) in [(1, FaultKind::Disconnect), (2, FaultKind::Pause), (3, FaultKind::PowerLoss)] {
        let mut group = TestGroup::form_stall(4, 6, 1.0, seed);
        group.run_for(5.0);
        group.start_fault(kind, 90.0, 2..4);
        group.run_for(110.0);
        group.assert_payment_within(3.0, 4);
        let query = PageQuery { cursor: 0, limit: PageQuery::MAX_LIMIT, is_descending: false };
        let entries = group.get_engine(0).read_log(query).unwrap().entries;
        let mut reasons =
            entries.iter().filter(|entry| entry.kind == EntryKind::Transfer).flat_map(|entry| &entry.reason);
        assert_eq!(reasons.find(|&reason| reason != "lapsed"), None, "{kind:?}");
        let transfers = group.assert_convergence().findings.transfers;
        assert!(transfers.rejected > 0 && transfers.applied > transfers.rejected, "{kind:?}: {transfers:?}");
    }
}

#[test]
fn a_sole_voter_repeats_its_event_for_a_customer_that_missed_it() {
    let mut group = TestGroup::form_stall(1, 1, 0.0, 1);
    group.assert_payment_within(3.0, 1);
    let (takings, customer, start) = (group.get_balance(0), NodeId(1).to_peer_id(), group.0.get_time());
    // The customer misses the event, and only its carry requests are large enough to reach the till.
    group.0.backend.set_delivery_filter(Some(Box::new(move |delivery| {
        let is_early = delivery.time - start < Duration::from_millis(250);
        let is_lost = if delivery.receiver == customer { is_early } else { delivery.payload.len() < 150 };
        (!is_lost).then_some(Duration::ZERO)
    })));
    group.submit_transfer(1, "missed", 0, 1).unwrap();
    group.wait_until(2.0, |group| group.get_submission_state(1, "missed") == SubmissionState::Applied);
    assert_eq!(group.get_balance(0), takings + 1);
}

/// Bug 806.
#[test]
fn a_customer_that_leaves_before_the_stall_has_answered_reports_no_ordered_leave() {
    let mut group = TestGroup::form_stall(1, 1, 0.0, 1);
    group.start_fault(FaultKind::Disconnect, 20.0, [0, 1]);
    group.0.groups_mut()[0].add_newcomer();
    group.run_for(1.0);
    group.start_fault(FaultKind::Leave, 1.0, [2]);
    group.run_for(25.0);
    assert!(group.0.backend.get_engine(NodeId(2)).is_none(), "the customer has departed");
    assert_eq!(group.get_engine(0).list_members().len(), 2);
    group.assert_convergence();
}

/// Bug 806.
#[test]
fn a_dishonest_customer_signs_no_event_and_so_needs_no_fork_proof() {
    let text = "name = 'test'\nduration_s = 40\ngroup = { members = 4, staff_count = 1, has_full_customers = true }\nload.transfers_per_s = 1\n\
                byzantine = [{ behavior = 'double_spend', count = 1, at_s = 1 }]";
    let mut driver = create_driver(&Scenario::parse(text, &[]).unwrap()).unwrap();
    let report = driver.run_scenario().unwrap();
    let attacker = driver.groups()[0].find_attacker(huddle_bench::scenario::Behavior::DoubleSpend).unwrap();
    let counters = driver.backend.get_engine(attacker).unwrap().get_metrics().counters;
    assert_eq!((counters.get("attack_forks"), counters["gossip_sent_events"]), (None, 0));
    assert!(report.is_clean(), "{report}");
}
