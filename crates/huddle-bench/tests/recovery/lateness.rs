//! A node's own lateness creates no request, loss report, suspicion or sync, and makes no old datagram a proof.

use std::time::Duration;

use huddle_bench::backend::NodeId;
use huddle_bench::scenario::Scenario;
use huddle_bench::sim::{CpuCost, create_driver};
use huddle_radio::Delivery;
use huddle_types::PeerId;

use crate::TestGroup;

const LATE_NODE: u32 = 3;
/// The source of the datagrams that belong to no group.
const STRANGER: PeerId = PeerId(9999);

impl TestGroup {
    /// Forms a busy group of 4 that loses no frame. It sends few enough that a socket holds those of several seconds.
    fn form_without_loss() -> Self {
        let text = "name = 'test'\nduration_s = 1000\ngroup.members = 4\nload.transfers_per_s = 2\n\
                    radio = { loss = 0, bitrate_bps = 150000 }";
        let mut group = Self(create_driver(&Scenario::parse(text, &[]).unwrap()).unwrap());
        group.0.form_groups().unwrap();
        group.run_for(10.0);
        group
    }

    fn set_datagram_time(&mut self, datagram_time: Duration) {
        self.0.backend.set_cpu_cost(NodeId(LATE_NODE), CpuCost { datagram_time, ..CpuCost::default() });
    }

    fn drop_frames_to_late_node(&mut self) {
        let receiver = NodeId(LATE_NODE).to_peer_id();
        let filter = move |delivery: &Delivery| (delivery.receiver != receiver).then_some(Duration::ZERO);
        self.0.backend.set_delivery_filter(Some(Box::new(filter)));
    }

    /// Sends [`LATE_NODE`] 600 datagrams per second.
    fn run_flood(&mut self, duration_s: u32) {
        for _ in 0..100 * duration_s {
            (0..6).for_each(|_| self.0.backend.inject_datagram(NodeId(LATE_NODE), STRANGER, &[0xff; 20]));
            self.run_for(0.01);
        }
    }

    /// Makes [`LATE_NODE`] spend `duration_s` on one datagram, from now on.
    fn start_stall(&mut self, duration_s: f64) {
        self.set_datagram_time(Duration::from_secs_f64(duration_s));
        self.0.backend.inject_datagram(NodeId(LATE_NODE), STRANGER, &[0xff; 20]);
        self.run_for(0.001);
        self.set_datagram_time(Duration::from_micros(100));
    }
}

#[test]
fn a_stalled_node_reads_its_socket_and_requests_nothing() {
    for duration_s in [0.8, 2.0, 3.5] {
        let mut group = TestGroup::form_without_loss();
        let count_requests = |group: &TestGroup| {
            ["gossip_sent_requests", "catch_up_request_count"].map(|name| group.get_counter(LATE_NODE, name))
        };
        let earlier_counts = count_requests(&group);
        group.start_stall(duration_s);
        group.run_for(duration_s + 0.3);
        assert_eq!(count_requests(&group), earlier_counts, "after a stall of {duration_s} s");
        group.assert_convergence();
    }
}

#[test]
fn datagrams_from_a_long_stall_are_read_but_prove_no_freshness() {
    let mut group = TestGroup::form_without_loss();
    let earlier_count = group.get_counter(LATE_NODE, "link_received_count");
    group.start_stall(3.5);
    group.run_for(3.4);
    group.drop_frames_to_late_node();
    group.run_for(0.11);
    for _ in 0..100 {
        assert!(!group.get_status(LATE_NODE).is_current);
        group.run_for(0.05);
    }
    assert!(group.get_counter(LATE_NODE, "link_received_count") > earlier_count + 10);
    assert_eq!(group.get_counter(LATE_NODE, "engine_input_gaps"), 0);
    group.0.backend.set_delivery_filter(None);
    group.wait_until(10.0, |group| group.get_status(LATE_NODE).is_current);
    group.assert_convergence();
}

#[test]
fn a_node_whose_socket_overflows_during_a_stall_syncs_at_once() {
    let mut group = TestGroup::form(30, 20.0, 1);
    group.start_stall(5.0);
    group.run_for(5.1);
    assert_eq!(group.get_counter(LATE_NODE, "engine_input_gaps"), 1);
    group.wait_until(5.0, |group| group.get_status(LATE_NODE).is_current);
    group.assert_convergence();
}

/// The node reads 500 datagrams per second, and 600 arrive besides the group's. So its input is always half a second old.
#[test]
fn a_flood_that_keeps_the_socket_full_suppresses_no_pull() {
    let mut group = TestGroup::form_without_loss();
    group.set_datagram_time(Duration::from_millis(2));
    group.run_flood(5);
    group.drop_frames_to_late_node();
    group.run_flood(1);
    let earlier_count = group.get_counter(LATE_NODE, "gossip_sent_requests");
    group.run_flood(2);
    assert!(group.get_counter(LATE_NODE, "gossip_sent_requests") > earlier_count);
    group.0.backend.set_delivery_filter(None);
    let log_length = group.get_status(0).log_head.length;
    assert!(group.get_status(LATE_NODE).log_head.length < log_length);
    group.run_flood(10);
    assert!(group.get_status(LATE_NODE).log_head.length >= log_length);
    group.set_datagram_time(Duration::ZERO);
    group.assert_convergence();
}

/// Bug 1592. For 10 s, half of the voters are 30 times slower than usual.
#[test]
fn latency_recovers_within_20_s_of_a_cpu_shortage() {
    let text = "name = 'test'\nduration_s = 45\ngroup.members = 24\n\
                load = { transfers_per_s = 30, phase = [{ at_s = 5, transfers_per_s = 30 }, { at_s = 35, transfers_per_s = 30 }] }";
    let mut driver = create_driver(&Scenario::parse(text, &[]).unwrap()).unwrap();
    driver.form_groups().unwrap();
    for (slowdown, duration_s) in [(1, 5), (30, 10), (1, 30)] {
        for (index, node) in driver.groups()[0].list_nodes().into_iter().enumerate() {
            let unit = Duration::from_micros(300) * if index < 12 { slowdown } else { 1 };
            driver.backend.set_cpu_cost(node, CpuCost { datagram_time: unit, signature_time: 3 * unit });
        }
        driver.run_for(Duration::from_secs(duration_s)).unwrap();
    }
    let report = driver.finish_run().unwrap();
    assert!(report.is_clean() && report.findings.intervals["35"].latency_ms.p99 < 1500.0, "{report}");
    assert_eq!((report.findings.false_suspension_count, report.engine.counters["catch_up_restored_count"]), (0, 0));
    assert!(report.engine.counters["gossip_retransmitted_events"] < 600, "{report}");
}

/// One voter's device is suspended for 1.2 s on a channel that loses no frame.
#[test]
#[should_panic(expected = "bug 3401")]
fn short_suspension_of_a_device_does_not_count_as_loss() {
    const MEMBER_COUNT: u32 = 8;
    let measure_repair_bytes = |is_suspended: bool, seed: u64| {
        let text = format!(
            "name = 'test'\nseed = {seed}\nduration_s = 1000\ngroup.members = {MEMBER_COUNT}\nload.transfers_per_s = 20\nradio.loss = 0"
        );
        let mut group = TestGroup(create_driver(&Scenario::parse(&text, &[]).unwrap()).unwrap());
        group.0.form_groups().unwrap();
        group.run_for(20.0);
        if is_suspended {
            group.drop_frames_to_late_node();
        }
        group.run_for(1.2);
        group.0.backend.set_delivery_filter(None);
        if is_suspended {
            group.0.backend.call_engine(NodeId(LATE_NODE), |engine, now| engine.handle_suspend(now)).unwrap();
        }
        let sum_counters = |group: &TestGroup| {
            ["gossip_sent_repair_bytes", "gossip_sent_events"]
                .map(|name| (0..MEMBER_COUNT).map(|node| group.get_counter(node, name)).sum::<u64>())
        };
        group.run_for(2.0);
        let [earlier_bytes, earlier_count] = sum_counters(&group);
        group.run_for(3.0);
        let [repair_bytes, event_count] = sum_counters(&group);
        group.assert_convergence();
        (repair_bytes - earlier_bytes) / (event_count - earlier_count)
    };
    let [usual_bytes, repair_bytes]: [u64; 2] =
        [false, true].map(|is_suspended| (1..=8).map(|seed| measure_repair_bytes(is_suspended, seed)).sum());
    assert!(2 * repair_bytes < 3 * usual_bytes, "bug 3401: the repair bytes rise from {usual_bytes} to {repair_bytes}");
}
