//! The period, the phases and the repair rate under unusual conditions.

use std::time::Duration;

use huddle_gossip::wire::{Feedback, Section};
use huddle_radio::{Partition, RadioConfig, RadioFault};
use huddle_types::{BeaconSchedule, ChannelEstimate, PeerId};

use crate::network::Network;
use crate::{SECOND, assert_convergence, attribute_unordered_events, list_unordered_events, start_network};

pub fn compute_repair_bytes_per_event(network: &mut Network, duration_s: u32) -> u64 {
    let get_counts = |network: &Network| {
        (
            network.sum_statistic(|counters| counters.sent_repair_bytes),
            network.sum_statistic(|counters| counters.sent_events),
        )
    };
    let before = get_counts(network);
    network.run_for(duration_s * SECOND);
    let after = get_counts(network);
    (after.0 - before.0) / (after.1 - before.1)
}

#[test]
fn turns_spread_over_a_period_that_has_grown() {
    let mut network = start_network(24, RadioConfig::default());
    let channel = ChannelEstimate {
        bytes_per_s: 125_000.0,
        frame_overhead_bytes: 100.0,
        airtime_share: 0.2,
        is_busy: false,
        beacon: None,
    };
    network.members.iter_mut().for_each(|member| member.channel = Some(channel));
    network.run_for(20 * SECOND);
    let period = network.members[0].gossip.get_period();
    let mut counts = [0; 4];
    for age in network.created_at.values().map(|&time| network.now - time).filter(|&age| age < period) {
        counts[(4.0 * age.div_duration_f64(period)) as usize] += 1;
    }
    assert!(counts.iter().all(|count| (3..=9).contains(count)), "turns per quarter of the period: {counts:?}");
}

#[test]
fn a_member_with_high_loss_gets_more_repair_data() {
    let mut network = start_network(16, RadioConfig::default());
    let usual_bytes = compute_repair_bytes_per_event(&mut network, 4);
    network.radio.set_fault(network.now, PeerId(0), RadioFault::Degrade(Some(0.55)));
    network.run_for(12 * SECOND);
    assert!(compute_repair_bytes_per_event(&mut network, 4) > usual_bytes * 3 / 2);
    assert_convergence(&mut network, 3 * SECOND);
}

/// Returns a group of 80, in which four members have had 60% loss for 5 s.
fn start_network_with_tripled_loss(seed: u64) -> Network {
    let mut network = Network::new(80, RadioConfig::default(), seed);
    network.run_for(SECOND);
    (0..4).for_each(|index| network.radio.set_fault(network.now, PeerId(index), RadioFault::Degrade(Some(0.6))));
    network.run_for(5 * SECOND);
    network
}

/// About one seed in ten fails. The test stops at the first, so it starts at one that has failed.
#[test]
#[should_panic(expected = "bug 1591")]
fn members_of_a_full_group_keep_up_when_their_loss_triples() {
    for seed in (24..=40).chain(1..24) {
        let mut network = start_network_with_tripled_loss(seed);
        attribute_unordered_events("bug 1591", || assert_convergence(&mut network, 4 * SECOND));
    }
}

/// Bounds bug 1591. A fifth of the seeds, but not the first, may miss the limit of the previous test, which is twice the measured share.
#[test]
fn members_whose_loss_triples_recover_without_a_sync() {
    assert_convergence(&mut start_network_with_tripled_loss(1), 4 * SECOND);
    let is_late = |&seed: &u64| {
        let mut network = start_network_with_tripled_loss(seed);
        let expected = Vec::from_iter(network.created_at.keys().copied());
        network.run_for(4 * SECOND);
        let is_late = !list_unordered_events(&network, &expected, |_| true).is_empty();
        if is_late {
            assert_convergence(&mut network, 15 * SECOND);
        }
        is_late
    };
    let late_seeds = std::thread::scope(|scope| {
        let threads =
            [1, 11, 21, 31].map(|first| scope.spawn(move || Vec::from_iter((first..first + 10).filter(is_late))));
        threads.map(|thread| thread.join().unwrap()).concat()
    });
    assert!(late_seeds.len() <= 8, "members lag for over 9 s on the seeds {late_seeds:?}");
}

#[test]
fn the_backlog_of_a_partition_does_not_count_as_loss() {
    let mut network = start_network(24, RadioConfig::default());
    let usual_bytes = compute_repair_bytes_per_event(&mut network, 4);
    for partition in [Some(Partition { id: 1, one_way: false }), None] {
        (0..12).for_each(|index| network.radio.set_fault(network.now, PeerId(index), RadioFault::Partition(partition)));
        assert!(partition.is_some() || network.members.iter().all(|member| !member.gossip.is_lagging(network.now)));
        network.run_for(4 * SECOND);
    }
    assert!(compute_repair_bytes_per_event(&mut network, 2) < usual_bytes * 5 / 4);
    assert_convergence(&mut network, 2 * SECOND);
}

#[test]
fn a_creator_repeats_a_collided_event_before_it_is_requested() {
    let mut network = start_network(48, RadioConfig { collision_ratio: 0.25, ..RadioConfig::default() });
    network.run_for(2 * SECOND);
    let request_count = network.sum_statistic(|counters| counters.sent_requests);
    network.run_for(3 * SECOND);
    let request_count = network.sum_statistic(|counters| counters.sent_requests) - request_count;
    let repeat_count = network.sum_statistic(|counters| counters.retransmitted_events);
    assert!(2 * request_count < repeat_count, "{request_count} requests, {repeat_count} repeated events");
}

#[test]
fn a_long_burst_of_an_access_point_postpones_a_turn_and_adds_none() {
    let mut network = start_network(5, RadioConfig::default());
    let interval = Duration::from_millis(200);
    let beacon_at = network.now + interval;
    let build_channel = |burst_ms| {
        let burst = Duration::from_millis(burst_ms);
        let window_start = beacon_at.saturating_sub(2 * interval) + burst;
        let beacon = Some(BeaconSchedule { interval, window_start, window: interval - burst });
        ChannelEstimate {
            bytes_per_s: 12_000.0,
            frame_overhead_bytes: 100.0,
            airtime_share: 0.7,
            is_busy: false,
            beacon,
        }
    };
    network.members.iter_mut().for_each(|member| member.channel = Some(build_channel(40)));
    network.run_for(10 * interval + Duration::from_millis(20));
    let gossip = &mut network.members[0].gossip;
    assert_eq!(gossip.get_period(), interval);
    let turn_at = gossip.get_next_turn().unwrap();
    assert_eq!(turn_at - network.now, Duration::from_millis(20));
    gossip.set_channel(build_channel(80), 5);
    assert_eq!(gossip.get_next_turn(), Some(turn_at + Duration::from_millis(40)));

    network.members.iter_mut().for_each(|member| member.channel = Some(build_channel(80)));
    let start = network.now;
    network.run_for(interval);
    assert_eq!(network.created_at.values().filter(|&&time| time > start).count(), 5);
}

#[test]
fn a_false_claim_to_hear_few_voters_has_a_bounded_cost() {
    let mut network = start_network(24, RadioConfig::default());
    let usual_bytes = compute_repair_bytes_per_event(&mut network, 4);
    network.members[0].tamper = Some(|frame| {
        let feedback = Feedback {
            event_interval_us: 0,
            round_trip: 0,
            audible_percent: 17,
            loss_percent: 20,
            burst_length: 0,
            deficit: u8::MAX,
        };
        frame.sections.push(Section::Feedback(feedback));
    });
    network.run_for(4 * SECOND);
    let repair_bytes = compute_repair_bytes_per_event(&mut network, 4);
    assert!(repair_bytes < usual_bytes * 5 / 4, "{repair_bytes} bytes per event, usually {usual_bytes}");
}

#[test]
fn a_turn_stays_due_until_its_event_is_published() {
    let mut network = start_network(5, RadioConfig::default());
    let gossip = &mut network.members[0].gossip;
    let now = network.now + 2 * gossip.get_period();
    assert!(gossip.is_turn_due(now));
    while gossip.poll_frame(now, |_| now).is_some() {}
    assert!(gossip.is_turn_due(now));
}
