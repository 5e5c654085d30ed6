//! Dissemination on media with one receiver per frame.

use huddle_gossip::wire::{Pull, Section, Summary};
use huddle_radio::{RadioConfig, RadioFault};
use huddle_types::{Medium, PeerId};

use crate::network::Network;
use crate::{SECOND, assert_convergence, assert_convergence_among, start_network};

fn create_config(medium: Medium, max_links: usize) -> RadioConfig {
    RadioConfig { medium, max_links, ..RadioConfig::default() }
}

/// Asserts that members order what they hold within `timeout_s`, and do not saturate the radio meanwhile.
fn assert_steady_state(network: &mut Network, timeout_s: u32) {
    network.run_for(12 * SECOND);
    let start = network.radio.get_statistics(network.now);
    assert_convergence(network, timeout_s * SECOND);
    let airtime_ratio = network.radio.get_statistics(network.now).compute_airtime_ratio(&start);
    assert!(airtime_ratio < 0.85, "airtime is {airtime_ratio}");
}

#[test]
fn events_reach_every_member_over_direct_links() {
    assert_steady_state(&mut start_network(20, create_config(Medium::Unicast, 0)), 2);
}

#[test]
fn events_reach_every_member_over_a_shared_unicast_channel() {
    assert_steady_state(&mut start_network(8, create_config(Medium::SharedUnicast, 0)), 3);
}

#[test]
fn a_small_group_measures_a_shared_unicast_channel() {
    for seed in 1..=12 {
        let mut network = Network::new(8, create_config(Medium::SharedUnicast, 0), seed);
        network.run_for(25 * SECOND);
        // The initial estimate of 250 kbit/s gives 580 ms.
        let period = network.members[0].gossip.get_period();
        assert!(period < SECOND / 3, "seed {seed}: the period is {period:?}");
        assert_convergence(&mut network, 3 * SECOND);
    }
}

#[test]
fn events_cross_a_mesh_with_small_frames() {
    let config = RadioConfig { max_payload_bytes: 171, ..create_config(Medium::Unicast, 4) };
    assert_steady_state(&mut start_network(20, config), 3);
}

#[test]
fn mesh_tolerates_members_that_serve_nothing_and_pull_everything() {
    let mut network = start_network(19, create_config(Medium::Unicast, 6));
    for member in network.members.iter_mut().step_by(4) {
        member.tamper = Some(|frame| {
            frame.sections.retain(|section| !matches!(section, Section::CompactEvent(_)));
            if let Some(Section::Pull(Pull { summary: Some((summary, _)), .. })) = frame.sections.first_mut() {
                let sequences = summary.expand(&[0; 19]).unwrap();
                *summary =
                    Summary::new(0, &Vec::from_iter(sequences.iter().map(|sequence| sequence.saturating_sub(100))));
            }
        });
    }
    network.run_for(15 * SECOND);
    // The others ask only for old events, and so get no new ones.
    assert_convergence_among(&mut network, 8 * SECOND, |member| member.tamper.is_none());
}

#[test]
fn direct_links_carry_no_repetition_in_a_frame_of_its_own() {
    let mut network = start_network(24, RadioConfig { loss: 0.4, ..create_config(Medium::Unicast, 0) });
    for member in &mut network.members {
        member.tamper = Some(|frame| {
            let is_repetition = frame.is_turn && matches!(frame.sections[..], [Section::CompactEvent(_)]);
            assert!(!is_repetition || frame.event.is_some(), "a repetition took a copy per voter");
        });
    }
    assert_convergence(&mut network, 15 * SECOND);
}

#[test]
fn member_returns_from_an_outage() {
    for max_links in [0, 4] {
        let mut network = start_network(12, create_config(Medium::Unicast, max_links));
        network.run_for(3 * SECOND);
        network.radio.set_fault(network.now, PeerId(3), RadioFault::Disconnect(true));
        network.run_for(SECOND);
        network.radio.set_fault(network.now, PeerId(3), RadioFault::Disconnect(false));
        assert_convergence(&mut network, 10 * SECOND);
    }
}

#[test]
fn lost_events_are_requested_from_the_new_address_of_their_creator() {
    let mut network = start_network(3, create_config(Medium::Unicast, 0));
    network.run_for(3 * SECOND);
    network.radio.set_fault(network.now, PeerId(2), RadioFault::Disconnect(true));
    network.run_for(20 * SECOND);
    network.members[2].address = PeerId(100);
    network.radio.set_fault(network.now, PeerId(2), RadioFault::Disconnect(false));
    for _ in 0..4 {
        network.members[2].create_event(network.now);
        network.run_for(SECOND);
    }
    network.run_for(10 * SECOND);
    let ordered_count = network.members[0].ordered.len();
    assert_convergence(&mut network, 10 * SECOND);
    assert!(network.members[0].ordered.len() > ordered_count);
}

/// Starts a group whose copies would take seconds per period, so that member 0 becomes its hub.
fn start_network_with_hub() -> Network {
    start_network(16, RadioConfig { bitrate_bps: 500_000, ..create_config(Medium::SharedUnicast, 0) })
}

/// Returns how many events member 1 orders in `duration_s`.
fn count_ordered_events(network: &mut Network, duration_s: u32) -> usize {
    let ordered_count = network.members[1].ordered.len();
    network.run_for(duration_s * SECOND);
    network.members[1].ordered.len() - ordered_count
}

#[test]
fn hub_orders_more_events_than_copies_could_and_is_replaced_when_it_fails() {
    // Each copy takes over 230 bytes of two thirds of 62,500 bytes/s, for 30 s.
    const MAX_COPIED_EVENT_COUNT: usize = 30 * 42_000 / (15 * 230);
    let mut network = start_network_with_hub();
    network.run_for(30 * SECOND);
    let event_count = count_ordered_events(&mut network, 30);
    assert!(event_count > MAX_COPIED_EVENT_COUNT, "{event_count} events were ordered");
    network.radio.set_fault(network.now, PeerId(0), RadioFault::Disconnect(true));
    network.run_for(15 * SECOND);
    let event_count = count_ordered_events(&mut network, 30);
    assert!(event_count > MAX_COPIED_EVENT_COUNT, "{event_count} events were ordered after the failure");
}

#[test]
fn hub_that_answers_without_events_is_bypassed() {
    let mut network = start_network_with_hub();
    network.run_for(20 * SECOND);
    network.members[0].tamper = Some(|frame| frame.sections.retain(|section| matches!(section, Section::Hello(_))));
    network.run_for(20 * SECOND);
    let event_count = count_ordered_events(&mut network, 60);
    assert!(event_count > 300, "{event_count} events were ordered");
}
