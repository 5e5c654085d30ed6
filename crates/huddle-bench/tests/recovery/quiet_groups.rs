//! A group without payments on a crowded channel leaves a few silent voters in its roster, and limits its events.

use huddle_bench::backend::NodeId;
use huddle_bench::scenario::{FaultKind, Scenario};
use huddle_bench::sim::create_driver;

use crate::TestGroup;

const VOTER_COUNT: usize = 14;

/// Forms five idle groups, each of which tolerates two silent voters. Returns the first one's nodes without its founder.
fn form_crowded_group(bitrate_bps: u32) -> (TestGroup, Vec<u32>) {
    let text = format!(
        "name = 'quiet'\nduration_s = 100000\ngroup = {{ members = {VOTER_COUNT}, count = 5 }}\n\
         load.transfers_per_s = 0.0\nradio.bitrate_bps = {bitrate_bps}"
    );
    let mut driver = create_driver(&Scenario::parse(&text, &[]).unwrap()).unwrap();
    driver.form_groups().unwrap();
    driver.groups_mut().iter_mut().for_each(|group| group.stop_load());
    let nodes = driver.groups()[0].list_nodes()[1..].iter().map(|&NodeId(node)| node).collect();
    let mut group = TestGroup(driver);
    group.run_for(20.0);
    (group, nodes)
}

#[test]
fn two_silent_sleeps_start_no_epoch() {
    let (mut group, nodes) = form_crowded_group(1_000_000);
    let (epoch, event_count) = (group.get_status(0).epoch, group.get_counter(0, "gossip_sent_events"));
    group.start_fault(FaultKind::Pause, 90.0, nodes[..2].iter().copied());
    group.run_for(40.0);
    assert_eq!(group.get_counter(0, "gossip_sent_events"), event_count);
    for &payer in &nodes[2..10] {
        group.assert_payment_within(3.0, payer);
        group.run_for(3.0);
    }
    group.run_for(40.0);
    group.assert_payment_within(3.0, nodes[0]);
    assert_eq!(group.get_status(0).epoch, epoch);
    group.assert_convergence();
}

#[test]
fn a_third_silent_voter_has_all_three_suspended() {
    let (mut group, nodes) = form_crowded_group(1_000_000);
    for &node in &nodes[..3] {
        group.run_for(30.0);
        assert_eq!(group.get_status(0).voter_count as usize, VOTER_COUNT);
        group.start_fault(FaultKind::Kill, 1000.0, [node]);
    }
    group.wait_until(20.0, |group| group.get_status(0).voter_count as usize == VOTER_COUNT - 3);
}

#[test]
fn a_departed_voter_is_suspended_after_five_minutes() {
    let (mut group, nodes) = form_crowded_group(1_000_000);
    group.start_fault(FaultKind::Kill, 1000.0, [nodes[0]]);
    group.run_for(300.0);
    assert_eq!(group.get_status(0).voter_count as usize, VOTER_COUNT);
    group.wait_until(20.0, |group| group.get_status(0).voter_count as usize == VOTER_COUNT - 1);
}

#[test]
fn a_voter_out_of_range_reports_nobody() {
    let (mut group, nodes) = form_crowded_group(1_000_000);
    let event_count = group.get_counter(nodes[0], "gossip_sent_events");
    group.start_fault(FaultKind::Disconnect, 50.0, [nodes[0]]);
    group.run_for(80.0);
    assert_eq!(group.get_counter(nodes[0], "gossip_sent_events"), event_count);
    group.assert_convergence();
}

/// The creation rule alone allows 16.
#[test]
fn a_payer_that_nobody_hears_creates_at_most_six_events() {
    let (mut group, nodes) = form_crowded_group(300_000);
    let event_count = group.get_counter(nodes[0], "gossip_sent_events");
    group.start_fault(FaultKind::Disconnect, 30.0, [nodes[0]]);
    group.submit_transfer(nodes[0], "unheard", 0, 1).unwrap();
    group.run_for(25.0);
    let created_count = group.get_counter(nodes[0], "gossip_sent_events") - event_count;
    assert!((1..=6).contains(&created_count), "{created_count} events");
}
