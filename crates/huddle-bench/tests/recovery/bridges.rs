//! Members that reach each other only through customers.

use std::time::Duration;

use huddle_bench::backend::NodeId;
use huddle_bench::history::Payment;
use huddle_bench::report::Report;
use huddle_bench::scenario::Scenario;
use huddle_bench::sim::run_scenario;
use rayon::prelude::*;

use crate::TestGroup;

impl TestGroup {
    /// Puts each node at its entry of `positions` on a line, where it hears only the same and the adjacent positions.
    fn set_line_positions(&mut self, positions: Vec<u32>) {
        self.run_for(3.0);
        self.0.backend.set_delivery_filter(Some(Box::new(move |delivery| {
            let [source, receiver] = [delivery.source, delivery.receiver].map(|peer| positions[peer.0 as usize]);
            (source.abs_diff(receiver) <= 1).then_some(Duration::ZERO)
        })));
    }
}

#[test]
fn a_customer_behind_idle_customers_learns_of_its_payments() {
    for (hop_count, seed) in (3..=5).cycle().zip(1..=24) {
        let mut group = TestGroup::form_stall(1, hop_count, 0.0, seed);
        group.set_line_positions(Vec::from_iter(0..=hop_count));
        for pause_s in [2.0, 2.0, 2.0, 2.0, 30.0, 120.0] {
            group.assert_payment_within(70.0, hop_count);
            group.run_for(pause_s);
        }
    }
}

#[test]
fn voters_that_hear_each_other_only_through_a_customer_keep_ordering() {
    for seed in 1..=16 {
        let mut group = TestGroup::form_stall(4, 1, 0.0, seed);
        (0..10).for_each(|_| group.assert_payment_within(10.0, 4));
        group.set_line_positions(vec![0, 0, 2, 2, 1]);
        for index in 0..10 {
            let (id, deadline) = (format!("transfer-{index}"), group.0.get_time() + Duration::from_secs(70));
            group.submit_transfer(0, &id, 1, 1).unwrap();
            while group.get_status(0).pending_count > 0 {
                assert!(group.0.get_time() < deadline, "{id} is pending after 70 s with seed {seed}");
                group.run_for(0.1);
            }
        }
    }
}

/// Simulates a stall over two hops whose customers hold a ledger, with the further scenario keys in `settings`.
fn run_distant_customers(settings: &str, seed: u64) -> Report {
    let text = format!(
        "name = 'test'\nseed = {seed}\nduration_s = 60\nradio.hop_count = 2\nload.transfers_per_s = 5\n\
         group = {{ members = 16, staff_count = 4, has_full_customers = true }}\n{settings}"
    );
    let report = run_scenario(&Scenario::parse(&text, &[]).unwrap()).unwrap();
    assert!(report.findings.violations.is_empty() && report.findings.transfers.applied > 100, "{report}");
    report
}

/// Bug 490.
#[test]
fn customers_with_a_ledger_pay_within_20_s_over_two_hops() {
    (1..5).into_par_iter().for_each(|seed| {
        let report = run_distant_customers("drain_s = 20", seed);
        assert!(report.findings.transfers.pending == 0 && report.findings.latency_ms.p99 < 20_000.0, "{report}");
    });
}

#[test]
#[should_panic(expected = "bug 490")]
fn customers_with_a_ledger_pay_within_seconds_over_two_hops_after_wiped_stores() {
    let faults = "fault = [{ at_s = 10, kind = 'wipe_disk', count = 3, spread_s = 20, duration_s = 1 }]";
    let reports: Vec<Report> = (1..17).into_par_iter().map(|seed| run_distant_customers(faults, seed)).collect();
    for report in &reports {
        assert!(
            report.findings.transfers.pending == 0 && report.findings.latency_ms.p99 < 10_000.0,
            "bug 490: {report}"
        );
    }
}

/// Bug 491. Two of four voters hear the others only through a customer, and the group is idle before each transfer.
#[test]
fn idle_voters_behind_a_customer_order_a_transfer_within_seconds() {
    let mut latencies = Vec::new();
    for seed in 1..=24 {
        let mut group = TestGroup::form_stall(4, 1, 0.0, seed);
        (0..3).for_each(|_| group.assert_payment_within(10.0, 4));
        group.set_line_positions(vec![0, 0, 2, 2, 1]);
        for index in 0..5 {
            let submitted_at = group.0.get_time();
            group.submit_transfer(0, &format!("transfer-{index}"), 1, 1).unwrap();
            group.wait_until(70.0, |group| group.get_status(0).pending_count == 0);
            latencies.push(group.0.get_time() - submitted_at);
            group.run_for(10.0);
        }
    }
    latencies.sort_unstable();
    let [p50, p90] = [50, 90].map(|percentile| latencies[latencies.len() * percentile / 100]);
    assert!(p50 < Duration::from_secs(7) && p90 < Duration::from_secs(14), "p50 is {p50:?}, and p90 {p90:?}");
}

/// Returns the slowest of five payments of a customer whom only another customer hears. With `is_one_way` it still hears the till.
fn measure_unheard_customer(is_one_way: bool, seed: u64) -> Duration {
    let mut group = TestGroup::form_stall(1, 2, 0.0, seed);
    group.run_for(3.0);
    group.0.backend.set_delivery_filter(Some(Box::new(move |delivery| {
        let link = (delivery.source.0, delivery.receiver.0);
        (link != (2, 0) && (is_one_way || link != (0, 2))).then_some(Duration::ZERO)
    })));
    let latencies = (0..5).map(|index| {
        group.run_for(2.0);
        let (submitted_at, deadline) = (group.0.get_time(), group.0.get_time() + Duration::from_secs(40));
        let payment = Payment { payer: NodeId(2), payee: NodeId(0), amount: 1 + index };
        let id = group.0.groups_mut()[0].submit_transfer(payment);
        group.run_for(0.05);
        while group.0.groups()[0].analysis().is_pending(id) && group.0.get_time() < deadline {
            group.run_for(0.1);
        }
        group.0.get_time() - submitted_at
    });
    latencies.max().unwrap()
}

#[test]
fn customer_that_hears_the_till_without_being_heard_pays_through_another() {
    let measure_median = |is_one_way| {
        let mut latencies = Vec::from_iter((1..=15).map(|seed| measure_unheard_customer(is_one_way, seed)));
        latencies.sort_unstable();
        latencies[latencies.len() / 2]
    };
    const MAX_LATENCY: Duration = Duration::from_secs(20);
    let latency = measure_median(false);
    assert!(latency < MAX_LATENCY, "without any link to the till, the median is {latency:?}");
    let latency = measure_median(true);
    assert!(latency < MAX_LATENCY, "bug 3580: the median is {latency:?}");
}
