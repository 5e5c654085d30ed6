//! Pulls, answers and repair data on a full channel, and for a member that lags.

use huddle_gossip::wire::{Detail, Frame, Pull, RequestedRange, Section};
use huddle_link::TrafficClass;
use huddle_radio::{RadioConfig, RadioFault};
use huddle_types::{EventId, Instant, PeerId, VoterId};

use crate::adaptation::compute_repair_bytes_per_event;
use crate::network::Network;
use crate::{SECOND, assert_convergence, start_network};

const VOTER_COUNT: u32 = 10;
const REQUESTER: PeerId = PeerId(99);
/// An answer with this many events of each voter has the maximum size.
const LONG_RANGE_LENGTH: u8 = 24;

fn start_lossless_network() -> Network {
    let mut network = start_network(VOTER_COUNT, RadioConfig { loss: 0.0, ..RadioConfig::default() });
    network.run_for(6 * SECOND);
    network
}

/// Passes member 0 a pull that names `server`, for the last `length` events of every other voter.
fn deliver_pull(network: &mut Network, server: u32, length: u8) {
    let ranges = network.members[1..].iter().map(|member| {
        let last = member.last_event.as_ref().unwrap().id();
        let first = EventId { sequence: last.sequence - u32::from(length), ..last };
        RequestedRange { first: first.into(), length, detail: Detail::HashPrefixes }
    });
    let ranges = ranges.collect();
    deliver_ranges(network, server, ranges);
}

fn deliver_ranges(network: &mut Network, server: u32, ranges: Vec<RequestedRange>) {
    let pull = Pull { server: Some(VoterId(server)), ranges, summary: None };
    let gossip = &mut network.members[0].gossip;
    let frame = Frame { sections: vec![Section::Pull(pull)], ..Frame::default() }.encode(gossip.get_epochs());
    gossip.handle_frame(network.now, REQUESTER, &frame);
}

/// Grants member 0 all answers, and lists the classes of their frames.
fn drain_answers(network: &mut Network) -> Vec<TrafficClass> {
    let is_answer = |class| matches!(class, TrafficClass::Repair | TrafficClass::Excess);
    let get_grant_time = |class| if is_answer(class) { Instant(0) } else { Instant(u64::MAX) };
    let frames = std::iter::from_fn(|| network.members[0].gossip.poll_frame(network.now, get_grant_time));
    frames.map(|frame| frame.class).collect()
}

/// Returns a network in which [`REQUESTER`] has used up its share at other servers, and member 0 has a full channel.
fn start_network_with_exhausted_share() -> Network {
    let mut network = start_lossless_network();
    network.members[0].gossip.set_channel_full(true);
    for length in (1..=LONG_RANGE_LENGTH).rev().chain([1; 8]) {
        deliver_pull(&mut network, 1, length);
    }
    network
}

#[test]
fn a_pull_that_names_another_server_cancels_the_queued_answer() {
    let mut network = start_lossless_network();
    deliver_pull(&mut network, 0, 2);
    deliver_pull(&mut network, 1, 2);
    assert_eq!(drain_answers(&mut network), []);
    deliver_pull(&mut network, 0, 2);
    assert_ne!(drain_answers(&mut network), []);
}

#[test]
fn only_a_flood_ends_a_long_answer_after_one_frame() {
    for flooders in [&[][..], &[PeerId(98)]] {
        let mut network = start_lossless_network();
        network.members[0].gossip.set_channel_full(true);
        network.members[0].gossip.set_congestion(false, flooders);
        deliver_pull(&mut network, 0, 8);
        let frame_count = drain_answers(&mut network).len();
        assert!(if flooders.is_empty() { frame_count > 4 } else { frame_count == 1 }, "{frame_count} frames");
    }
}

/// Bug 1620.
#[test]
fn a_requester_over_its_share_gets_only_short_answers_on_a_full_channel() {
    let mut network = start_network_with_exhausted_share();
    network.run_for(SECOND / 4);
    deliver_pull(&mut network, 0, LONG_RANGE_LENGTH);
    assert_eq!(drain_answers(&mut network), []);
    deliver_pull(&mut network, 0, 2);
    assert_eq!(drain_answers(&mut network).first(), Some(&TrafficClass::Repair));
}

#[test]
fn a_stalled_group_without_flooders_sends_whole_answers_on_a_full_channel() {
    let mut network = start_network_with_exhausted_share();
    network.now += 3 * SECOND;
    deliver_pull(&mut network, 0, LONG_RANGE_LENGTH);
    assert!(drain_answers(&mut network).len() > 4);
}

/// Bug 426.
#[test]
fn a_member_pulls_blocking_events_during_a_sync() {
    let mut network = start_lossless_network();
    network.members.iter_mut().for_each(|member| member.tamper = Some(|frame| frame.repair = None));
    network.members[0].gossip.set_catching_up(true);
    for loss in [Some(0.3), None] {
        network.radio.set_fault(network.now, PeerId(0), RadioFault::Degrade(loss));
        network.run_for(SECOND / 2);
    }
    assert_convergence(&mut network, 4 * SECOND);
}

/// Bug 429.
#[test]
fn only_a_flood_raises_the_repair_data_on_a_full_channel() {
    let measure_repair_bytes = |is_channel_full, flooders: &[PeerId]| {
        let mut network = start_network(24, RadioConfig { bitrate_bps: 300_000, ..RadioConfig::default() });
        for member in &mut network.members {
            member.gossip.set_channel_full(is_channel_full);
            member.gossip.set_congestion(false, flooders);
        }
        network.run_for(3 * SECOND);
        compute_repair_bytes_per_event(&mut network, 4)
    };
    let usual_bytes = measure_repair_bytes(false, &[]);
    assert!(measure_repair_bytes(true, &[]) < usual_bytes * 11 / 10);
    assert!(measure_repair_bytes(true, &[REQUESTER]) > usual_bytes * 13 / 10);
}

/// Bug 426.
#[test]
fn old_events_are_retained_only_while_a_peer_pulls_them() {
    for is_pulling in [false, true] {
        // A group of 24 always retains 80 events per voter.
        let mut network = start_network(24, RadioConfig { loss: 0.0, ..RadioConfig::default() });
        let first = network.members[1].last_event.as_ref().unwrap().id();
        let ranges = vec![RequestedRange { first: first.into(), length: 1, detail: Detail::Compact }];
        while network.members[1].last_event.as_ref().unwrap().id().sequence < first.sequence + 130 {
            if is_pulling {
                deliver_ranges(&mut network, 2, ranges.clone());
            }
            network.run_for(SECOND);
        }
        deliver_ranges(&mut network, 0, ranges);
        assert_eq!(drain_answers(&mut network).len(), usize::from(is_pulling));
    }
}
