//! A node that was away is not current without proof, and learns by itself what it has missed.

use std::time::Duration;

use huddle_bench::backend::NodeId;
use huddle_bench::history::Payment;
use huddle_bench::scenario::{FaultKind, Scenario};
use huddle_bench::sim::create_driver;
use huddle_engine::{Phase, Request, SubmissionState};

use crate::TestGroup;

impl TestGroup {
    /// Waits until a transfer of 1 from `payer` to node 0 is applied, and returns the length of the payer's log.
    fn extend_log(&mut self, payer: u32) -> u64 {
        self.assert_payment_within(5.0, payer);
        self.get_status(payer).log_head.length
    }

    /// Runs the engine's timers first, as the node does before it answers a query late.
    #[track_caller]
    fn assert_first_current_length(&mut self, node: u32, expected_length: u64) {
        self.0.backend.call_engine(NodeId(node), |engine, now| engine.handle_timeout(now));
        assert!(!self.get_status(node).is_current, "node {node} is current without proof");
        self.wait_until(30.0, |group| group.get_status(node).is_current);
        let length = self.get_status(node).log_head.length;
        assert!(length >= expected_length, "node {node} is current with {length} of {expected_length} entries");
    }

    /// Pauses `node` for `duration_s` while `payer` pays, and checks its freshness just before it resumes. Returns whether
    /// the payment was applied during the pause.
    #[track_caller]
    fn assert_pause_is_noticed(&mut self, node: u32, duration_s: f64, payer: u32) -> bool {
        let end = self.0.get_time() + Duration::from_secs_f64(duration_s);
        self.start_fault(FaultKind::Pause, duration_s + 0.1, [node]);
        let id = self.0.groups_mut()[0].submit_transfer(Payment { payer: NodeId(payer), payee: NodeId(0), amount: 1 });
        self.run_for(0.05);
        assert!(self.0.groups()[0].analysis().is_pending(id));
        self.run_for((end - self.0.get_time()).as_secs_f64());
        let is_applied = !self.0.groups()[0].analysis().is_pending(id);
        self.assert_first_current_length(node, self.get_status(payer).log_head.length);
        is_applied
    }

    fn dissolve_group(&mut self) {
        let id = "end".parse().unwrap();
        let result = self.0.backend.call_engine(NodeId(0), |engine, now| engine.submit(now, id, Request::Dissolve {}));
        result.unwrap().unwrap();
        self.wait_for_phase(0, Phase::Dissolved);
    }

    /// Drops the datagrams between the nodes below `boundary` and the others.
    fn partition_at(&mut self, boundary: u32) {
        let boundary = NodeId(boundary).to_peer_id();
        self.0.backend.set_delivery_filter(Some(Box::new(move |delivery| {
            ((delivery.source < boundary) == (delivery.receiver < boundary)).then_some(Duration::ZERO)
        })));
    }

    fn count_sent_datagrams(&self, nodes: std::ops::Range<u32>) -> u64 {
        nodes.map(|node| self.get_counter(node, "link_sent_count")).sum()
    }
}

#[test]
fn idle_voters_and_customers_notice_every_pause_of_over_three_seconds() {
    for seed in 1..=8 {
        let mut group = TestGroup::form_stall(4, 2, 0.0, seed);
        for (node, duration_s) in [(5, 20.0), (3, 3.2), (5, 3.2), (3, 4.5)] {
            // A payment can outlast a short pause, and the node has then missed no entry.
            let has_missed_entry = (0..3).any(|_| {
                group.run_for(6.0 + seed as f64 / 8.0);
                group.assert_pause_is_noticed(node, duration_s, 4)
            });
            assert!(has_missed_entry, "seed {seed}: no payment was applied in 3 pauses of {duration_s} s");
        }
        let latency_ms = group.assert_convergence().findings.latency_ms;
        assert!(latency_ms.max <= 5000.0, "seed {seed}: {latency_ms:?}");
    }
}

#[test]
fn delayed_frames_do_not_make_a_returning_node_current() {
    for seed in 1..=4 {
        for (node, kind) in [(3, FaultKind::Pause), (5, FaultKind::Pause), (5, FaultKind::Sleep)] {
            let mut group = TestGroup::form_stall(4, 2, 0.0, seed);
            group.run_for(5.0);
            let (start, peer) = (group.0.get_time(), NodeId(node).to_peer_id());
            // The first frames of the absence arrive just after it, and nothing else does.
            group.0.backend.set_delivery_filter(Some(Box::new(move |delivery| match delivery.receiver == peer {
                true => (delivery.time - start < Duration::from_secs(5)).then_some(Duration::from_secs(13)),
                false => Some(Duration::ZERO),
            })));
            group.start_fault(kind, 12.0, [node]);
            let mut length = 0;
            while group.0.get_time() - start < Duration::from_secs(9) {
                length = group.extend_log(4);
            }
            group.run_for(12.0);
            group.0.backend.set_delivery_filter(None);
            group.assert_first_current_length(node, length);
        }
    }
}

#[test]
fn members_that_were_out_of_range_learn_of_the_dissolution_and_the_group_falls_silent() {
    for seed in 1..=4 {
        for (member_count, present_count) in [(4, 3), (7, 5)] {
            let mut group = TestGroup::form(member_count as usize, 0.0, seed);
            group.run_for(10.0);
            group.partition_at(present_count);
            group.submit_transfer(0, "last", present_count, 25).unwrap();
            group.dissolve_group();
            assert_eq!(group.get_submission_state(0, "last"), SubmissionState::Applied);
            group.run_for(3.0);
            group.0.backend.set_delivery_filter(None);
            for node in present_count..member_count {
                group.wait_for_phase(node, Phase::Dissolved);
                assert_eq!(group.get_status(node).log_head, group.get_status(0).log_head);
            }
            group.run_for(120.0);
            let sent_count = group.count_sent_datagrams(0..member_count);
            group.run_for(120.0);
            assert_eq!(group.count_sent_datagrams(0..member_count), sent_count);
        }
    }
}

/// Closes the stall while its last member `customer` is out of range for `absence_s`.
#[track_caller]
fn assert_customer_learns_of_closing(mut group: TestGroup, customer: u32, absence_s: f64) {
    group.run_for(10.0);
    group.partition_at(customer);
    group.extend_log(customer - 1);
    group.dissolve_group();
    group.run_for(absence_s);
    group.0.backend.set_delivery_filter(None);
    group.wait_for_phase(customer, Phase::Dissolved);
    assert_eq!(group.get_status(customer).log_head, group.get_status(0).log_head);
}

#[test]
fn silent_customer_learns_that_the_stall_has_closed() {
    for (seed, staff_count) in (1..=8).zip([1, 4].into_iter().cycle()) {
        assert_customer_learns_of_closing(TestGroup::form_stall(staff_count, 2, 0.0, seed), staff_count + 1, 600.0);
    }
}

#[test]
fn one_of_many_customers_learns_of_the_closing_over_unicast() {
    for (seed, medium) in (1..=6).zip(["unicast", "shared_unicast"].into_iter().cycle()) {
        let text = format!(
            "name = 'stall'\nseed = {seed}\nduration_s = 1000\nradio.medium = '{medium}'\n\
             group = {{ members = 14, staff_count = 1, has_full_customers = true }}\nload.transfers_per_s = 0"
        );
        let mut driver = create_driver(&Scenario::parse(&text, &[]).unwrap()).unwrap();
        driver.form_groups().unwrap();
        assert_customer_learns_of_closing(TestGroup(driver), 13, 30.0);
    }
}

#[test]
fn customers_that_stay_in_range_learn_of_the_closing_over_unicast() {
    for (seed, medium) in (1..=4).zip(["unicast", "shared_unicast"].into_iter().cycle()) {
        let text = format!(
            "name = 'stall'\nseed = {seed}\nduration_s = 1000\nradio.medium = '{medium}'\n\
             group = {{ members = 12, staff_count = 4, has_full_customers = true }}\nload.transfers_per_s = 0"
        );
        let mut group = TestGroup(create_driver(&Scenario::parse(&text, &[]).unwrap()).unwrap());
        group.0.form_groups().unwrap();
        group.run_for(30.0);
        group.dissolve_group();
        group.wait_until(60.0, |group| (0..12).all(|node| group.get_engine(node).get_phase() == Phase::Dissolved));
    }
}
