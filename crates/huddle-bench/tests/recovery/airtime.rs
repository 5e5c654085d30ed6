//! What a quiet group costs the channel, in bytes with each frame's overhead.

use huddle_bench::backend::Backend;
use huddle_bench::scenario::FaultKind;
use huddle_radio::RadioConfig;

use crate::TestGroup;

impl TestGroup {
    /// Returns the mean bytes of `count` calls of `action`, each of which is followed by 4 s.
    fn measure_mean_bytes(&mut self, count: u32, action: impl Fn(&mut Self, u32)) -> u64 {
        let count_bytes = |group: &mut Self| {
            let total = group.0.backend.get_radio_statistics().total;
            total.payload_bytes + total.frame_count * RadioConfig::default().frame_overhead_bytes as u64
        };
        self.run_for(20.0);
        let start_bytes = count_bytes(self);
        for index in 0..count {
            action(self, index);
            self.run_for(4.0);
        }
        (count_bytes(self) - start_bytes) / u64::from(count)
    }
}

#[track_caller]
fn assert_at_most(byte_count: u64, limit: u64) {
    assert!(byte_count <= limit, "{byte_count} bytes exceed the limit of {limit}");
}

#[test]
fn a_lone_payment_among_30_voters_takes_at_most_37_kb() {
    let mut group = TestGroup::form(30, 0.0, 1);
    assert_at_most(group.measure_mean_bytes(29, |group, index| group.assert_payment_within(3.0, 1 + index)), 37_000);
}

#[test]
fn a_purchase_at_four_tills_takes_at_most_11_kb() {
    let mut group = TestGroup::form_stall(4, 8, 0.0, 1);
    assert_at_most(
        group.measure_mean_bytes(64, |group, index| group.assert_payment_within(3.0, 4 + index % 8)),
        11_000,
    );
}

#[test]
fn a_join_with_its_payment_among_30_voters_takes_at_most_270_kb() {
    let mut group = TestGroup::form(27, 1.0, 1);
    group.0.groups_mut()[0].set_rate(0.0);
    assert_at_most(group.measure_mean_bytes(6, |group, _| group.0.groups_mut()[0].add_newcomer()), 270_000);
    assert_eq!(group.get_status(0).voter_count, 33);
    assert_eq!(group.assert_convergence().findings.arrival_ms.count, 6);
}

#[test]
fn an_idle_group_of_30_takes_at_most_800_bytes_per_second() {
    assert_at_most(TestGroup::form(30, 0.0, 1).measure_mean_bytes(50, |_, _| {}) / 4, 800);
}

#[test]
fn customers_that_walk_off_during_a_sale_fall_silent() {
    let mut group = TestGroup::form_stall(4, 6, 0.0, 1);
    for customer in 5..10 {
        group.run_for(3.0);
        let event_count = group.get_counter(1, "gossip_sent_events");
        group.submit_transfer(4, &format!("sale-{customer}"), 0, 1).unwrap();
        group.wait_until(3.0, |group| group.get_counter(1, "gossip_sent_events") > event_count);
        group.start_fault(FaultKind::Disconnect, 10_000.0, [customer]);
    }
    group.run_for(30.0);
    let count_datagrams =
        |group: &TestGroup| (5..10).map(|node| group.get_counter(node, "link_sent_count")).sum::<u64>();
    let start_count = count_datagrams(&group);
    group.run_for(300.0);
    assert_eq!((start_count > 0, count_datagrams(&group)), (true, start_count));
}
