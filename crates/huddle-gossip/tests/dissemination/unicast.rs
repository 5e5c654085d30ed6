//! Dissemination on media with one receiver per frame.

use huddle_gossip::wire::{Pull, Section};
use huddle_radio::{RadioConfig, RadioFault};
use huddle_types::{Medium, PeerId};

use crate::network::Network;
use crate::{SECOND, assert_convergence, start_network};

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
    assert_steady_state(&mut start_network(8, create_config(Medium::SharedUnicast, 0)), 3);
}

#[test]
fn events_cross_a_mesh_with_small_frames() {
    let config = RadioConfig { max_payload_bytes: 171, ..create_config(Medium::Unicast, 4) };
    assert_steady_state(&mut start_network(20, config), 3);
}

#[test]
fn mesh_tolerates_members_that_relay_nothing_and_pull_everything() {
    let mut network = start_network(19, create_config(Medium::Unicast, 6));
    for member in network.members.iter_mut().step_by(4) {
        member.tamper = Some(|frame| {
            frame.sections.retain(|section| !matches!(section, Section::RelayedEvent(_)));
            if let Some(Section::Pull(Pull { sequences, .. })) = frame.sections.first_mut() {
                sequences.iter_mut().for_each(|sequence| *sequence = sequence.wrapping_sub(100));
            }
        });
    }
    network.run_for(15 * SECOND);
    assert_convergence(&mut network, 8 * SECOND);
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
