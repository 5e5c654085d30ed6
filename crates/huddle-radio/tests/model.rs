//! The radio model against its settings, in virtual time.

use std::collections::BTreeSet;

use huddle_radio::{Delivery, Partition, Placement, Radio, RadioConfig, RadioFault};
use huddle_types::{Destination, Instant, Medium, PeerId};

const START: Instant = Instant(0);
/// With the default overhead and bitrate, this payload takes 2 ms of airtime.
const PAYLOAD: [u8; 150] = [7; 150];

fn create_ideal_config() -> RadioConfig {
    RadioConfig { loss: 0.0, jitter_ms: 0.0, ..RadioConfig::default() }
}

fn create_radio(config: RadioConfig, station_count: usize) -> Radio {
    let mut radio = Radio::new(config, 1).unwrap();
    for index in 0..station_count {
        radio.add_station(START, PeerId(index as u64), Placement::spread_evenly(0, index, station_count));
    }
    radio
}

fn drain_deliveries(radio: &mut Radio) -> Vec<Delivery> {
    let mut deliveries = Vec::new();
    while let Some(now) = radio.poll_timeout() {
        radio.handle_timeout(now);
        while let Some(delivery) = radio.poll_delivery(now) {
            assert_eq!(delivery.time, now, "poll_timeout must not skip past a delivery");
            deliveries.push(delivery);
        }
    }
    deliveries
}

fn list_arrival_times_us(radio: &mut Radio) -> Vec<u64> {
    drain_deliveries(radio).iter().map(|delivery| delivery.time.0).collect()
}

fn list_receivers(radio: &mut Radio, source: u64) -> Vec<u64> {
    radio.handle_transmit(START, PeerId(source), Destination::Broadcast, &PAYLOAD);
    drain_deliveries(radio).iter().map(|delivery| delivery.receiver.0).collect()
}

/// Broadcasts `frame_count` frames 10 ms apart from station 0, and returns for each frame which stations lost it.
fn sample_losses(radio: &mut Radio, frame_count: u32) -> Vec<[bool; 8]> {
    let mut losses = vec![[true; 8]; frame_count as usize];
    for index in 0..frame_count {
        let now = Instant(u64::from(index) * 10_000);
        radio.handle_transmit(now, PeerId(0), Destination::Broadcast, &index.to_le_bytes());
    }
    for delivery in drain_deliveries(radio) {
        let index = u32::from_le_bytes(delivery.payload[..].try_into().unwrap());
        losses[index as usize][delivery.receiver.0 as usize - 1] = false;
    }
    losses
}

fn compute_ratio<T>(items: &[T], is_counted: impl Fn(&T) -> bool) -> f64 {
    items.iter().filter(|item| is_counted(item)).count() as f64 / items.len() as f64
}

#[track_caller]
fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    assert!((actual - expected).abs() <= tolerance, "expected {expected} within {tolerance}, got {actual}");
}

#[test]
fn frames_queue_for_their_airtime_and_then_wait_for_the_latency() {
    let mut radio = create_radio(create_ideal_config(), 2);
    let before = radio.get_statistics(START);
    for source in [0, 1, 0] {
        radio.handle_transmit(START, PeerId(source), Destination::Broadcast, &PAYLOAD);
    }
    assert_eq!(list_arrival_times_us(&mut radio), [52_000, 54_000, 56_000]);
    assert_near(radio.get_statistics(Instant(60_000)).compute_airtime_ratio(&before), 0.1, 1e-9);
}

#[test]
fn jitter_is_uniform_per_receiver() {
    let mut radio = create_radio(RadioConfig { loss: 0.0, ..RadioConfig::default() }, 2001);
    radio.handle_transmit(START, PeerId(0), Destination::Broadcast, &PAYLOAD);
    let times_us = list_arrival_times_us(&mut radio);
    assert!(times_us.iter().all(|time_us| (52_000..=72_000).contains(time_us)));
    assert_near(compute_ratio(&times_us, |&time_us| time_us < 57_000), 0.25, 0.03);
}

#[test]
fn independent_loss_has_the_configured_rate() {
    let losses = sample_losses(&mut create_radio(RadioConfig::default(), 9), 20_000);
    assert_near(compute_ratio(losses.as_flattened(), |&is_lost| is_lost), 0.2, 0.005);
    assert_near(compute_ratio(&losses, |frame| frame[0] && frame[1]), 0.04, 0.005);
}

#[test]
fn collisions_hit_every_receiver_and_keep_the_total_loss() {
    let config = RadioConfig { collision_ratio: 0.25, ..RadioConfig::default() };
    let losses = sample_losses(&mut create_radio(config, 9), 20_000);
    assert_near(compute_ratio(losses.as_flattened(), |&is_lost| is_lost), 0.2, 0.007);
    assert_near(compute_ratio(&losses, |frame| frame == &[true; 8]), 0.05, 0.005);
}

#[test]
fn bursts_have_the_configured_mean_length_and_keep_the_total_loss() {
    let config = RadioConfig { loss_burst_ms: 300.0, ..RadioConfig::default() };
    let losses = sample_losses(&mut create_radio(config, 9), 100_000);
    assert_near(compute_ratio(losses.as_flattened(), |&is_lost| is_lost), 0.2, 0.015);
    let lost_count = losses.iter().filter(|frame| frame[0]).count();
    let burst_count = losses.windows(2).filter(|pair| !pair[0][0] && pair[1][0]).count();
    assert_near(lost_count as f64 * 10.0 / burst_count as f64, 300.0, 40.0);
}

#[test]
fn degraded_station_has_its_own_loss_rate_in_both_directions() {
    for (degraded, expected_ratios) in [(0, [0.6, 0.6]), (1, [0.6, 0.2])] {
        let mut radio = create_radio(RadioConfig::default(), 9);
        radio.set_fault(START, PeerId(degraded), RadioFault::Degrade(Some(0.6)));
        let losses = sample_losses(&mut radio, 20_000);
        assert_near(compute_ratio(&losses, |frame| frame[0]), expected_ratios[0], 0.015);
        assert_near(compute_ratio(&losses, |frame| frame[1]), expected_ratios[1], 0.015);
    }
}

#[test]
fn backlogged_senders_get_equal_airtime_and_a_light_sender_is_not_delayed() {
    let mut radio = create_radio(create_ideal_config(), 3);
    for time_us in (0..5_000_000).step_by(1000) {
        radio.handle_transmit(Instant(time_us), PeerId(0), Destination::Broadcast, &[0; 1400]);
        radio.handle_transmit(Instant(time_us), PeerId(1), Destination::Broadcast, &PAYLOAD);
    }
    let statistics = radio.get_statistics(Instant(5_000_000));
    assert_near(statistics.stations[&PeerId(0)].airtime_us as f64, 2_500_000.0, 15_000.0);
    assert_near(statistics.stations[&PeerId(1)].airtime_us as f64, 2_500_000.0, 15_000.0);
    assert_near((10_000 - statistics.total.frame_count - statistics.overflow_count) as f64, 256.0, 1.0);

    radio.handle_transmit(Instant(5_000_000), PeerId(2), Destination::Broadcast, &PAYLOAD);
    let delivery = drain_deliveries(&mut radio).into_iter().find(|delivery| delivery.source == PeerId(2)).unwrap();
    assert!(delivery.time <= Instant(5_066_000), "{delivery:?}");
}

#[test]
fn oversized_payload_is_dropped_and_counted() {
    let mut radio = create_radio(create_ideal_config(), 2);
    radio.handle_transmit(START, PeerId(0), Destination::Broadcast, &[0; 1401]);
    assert_eq!(radio.poll_timeout(), None);
    assert_eq!(radio.get_statistics(START).oversized_count, 1);
}

#[test]
fn an_access_point_doubles_the_airtime_and_waits_for_its_interval() {
    let mut radio = create_radio(RadioConfig { relay_interval_ms: 100.0, ..create_ideal_config() }, 2);
    radio.handle_transmit(Instant(130_000), PeerId(0), Destination::Broadcast, &PAYLOAD);
    assert_eq!(list_arrival_times_us(&mut radio), [250_000]);
    assert_eq!(radio.get_statistics(Instant(250_000)).total.airtime_us, 4000);
}

#[test]
fn broadcast_medium_reaches_other_networks_whatever_the_destination() {
    let mut radio = create_radio(create_ideal_config(), 2);
    radio.add_station(START, PeerId(9), Placement { network: 1, position: 0.5 });
    radio.handle_transmit(START, PeerId(0), Destination::Peer(PeerId(1)), &PAYLOAD);
    let pairs: Vec<_> = drain_deliveries(&mut radio).iter().map(|frame| (frame.source.0, frame.receiver.0)).collect();
    assert_eq!(pairs, [(0, 1), (0, 9)]);
}

#[test]
fn range_is_the_line_divided_by_the_hop_count() {
    let mut radio = create_radio(RadioConfig { hop_count: 3, ..create_ideal_config() }, 7);
    assert_eq!(list_receivers(&mut radio, 0), [1, 2]);
    assert_eq!(list_receivers(&mut radio, 4), [2, 3, 5, 6]);
}

#[test]
fn disconnected_station_neither_sends_nor_receives_until_it_returns() {
    let mut radio = create_radio(create_ideal_config(), 3);
    radio.set_fault(START, PeerId(1), RadioFault::Disconnect(true));
    assert_eq!((list_receivers(&mut radio, 0), list_receivers(&mut radio, 1)), (vec![2], vec![]));
    radio.set_fault(START, PeerId(1), RadioFault::Disconnect(false));
    assert_eq!(list_receivers(&mut radio, 1), [0, 2]);
}

#[test]
fn partitioned_stations_hear_each_other_and_the_rest_only_if_one_way() {
    for (one_way, expected_receivers) in [(false, vec![1]), (true, vec![1, 2, 3])] {
        let mut radio = create_radio(create_ideal_config(), 4);
        for station in [2, 3] {
            radio.set_fault(START, PeerId(station), RadioFault::Partition(Some(Partition { id: 1, one_way })));
        }
        assert_eq!(list_receivers(&mut radio, 0), expected_receivers);
        assert_eq!(list_receivers(&mut radio, 2), [3]);
    }
}

#[test]
fn unicast_bitrate_is_per_device_in_each_direction_unless_shared() {
    let cases = [
        (Medium::Unicast, [(0, 1), (2, 3)], [52_000, 52_000], 0.02),
        (Medium::Unicast, [(0, 1), (1, 0)], [52_000, 52_000], 0.02),
        (Medium::Unicast, [(0, 1), (0, 2)], [52_000, 54_000], 0.04),
        (Medium::Unicast, [(0, 1), (2, 1)], [52_000, 54_000], 0.02),
        (Medium::SharedUnicast, [(0, 1), (2, 3)], [52_000, 54_000], 0.04),
    ];
    for (medium, pairs, expected_times_us, expected_ratio) in cases {
        let mut radio = create_radio(RadioConfig { medium, ..create_ideal_config() }, 4);
        let before = radio.get_statistics(START);
        for (source, receiver) in pairs {
            radio.handle_transmit(START, PeerId(source), Destination::Peer(PeerId(receiver)), &PAYLOAD);
        }
        assert_eq!(list_arrival_times_us(&mut radio), expected_times_us, "{medium:?} {pairs:?}");
        assert_near(radio.get_statistics(Instant(100_000)).compute_airtime_ratio(&before), expected_ratio, 1e-9);
    }
}

#[test]
fn unicast_broadcast_costs_one_frame_per_link_within_the_network() {
    let mut radio = create_radio(RadioConfig { medium: Medium::Unicast, ..create_ideal_config() }, 4);
    radio.add_station(START, PeerId(9), Placement { network: 1, position: 0.5 });
    assert_eq!(list_receivers(&mut radio, 0), [1, 2, 3]);
    assert_eq!(radio.get_statistics(START).total.airtime_us, 6000);
}

#[test]
fn capped_links_form_a_connected_mesh_also_after_removals() {
    let mut radio = create_radio(RadioConfig { medium: Medium::Unicast, max_links: 6, ..create_ideal_config() }, 80);
    for station_count in (8..=80).rev() {
        let mut reached = BTreeSet::from([PeerId(0)]);
        let mut unvisited = vec![PeerId(0)];
        while let Some(station) = unvisited.pop() {
            let links = radio.list_links(station);
            assert!((4..=6).contains(&links.len()), "{station:?} has links {links:?}");
            unvisited.extend(links.into_iter().filter(|&link| reached.insert(link)));
        }
        assert_eq!(reached.len() as u64, station_count);
        let unlinked = (1..station_count).map(PeerId).find(|peer| !radio.list_links(PeerId(0)).contains(peer)).unwrap();
        radio.handle_transmit(START, PeerId(0), Destination::Peer(unlinked), &PAYLOAD);
        assert_eq!(drain_deliveries(&mut radio), []);
        radio.remove_station(START, PeerId(station_count - 1));
    }
}

#[test]
fn same_seed_gives_the_same_deliveries() {
    let sample_run = || sample_losses(&mut create_radio(RadioConfig::default(), 9), 500);
    assert_eq!(sample_run(), sample_run());
}

#[test]
fn out_of_range_setting_is_refused_by_name() {
    let error = Radio::new(RadioConfig { loss: 1.5, ..RadioConfig::default() }, 1).unwrap_err();
    assert_eq!(error.to_string(), "radio.loss is 1.5, but must be between 0 and 1");
    assert!(RadioConfig { bitrate_bps: 0, ..RadioConfig::default() }.validate().is_err());
    assert!(RadioConfig { latency_ms: f64::NAN, ..RadioConfig::default() }.validate().is_err());
}

/// Keeps `station_count` stations backlogged under contention for the airtime of 10,000 frames, and returns the fraction of their attempts
/// that collide. An access point releases nothing in that time.
fn measure_collision_ratio(bitrate_bps: u64, station_count: usize, has_access_point: bool) -> f64 {
    let relay_interval_ms = if has_access_point { 3_600_000.0 } else { 0.0 };
    let config = RadioConfig { contention: true, bitrate_bps, relay_interval_ms, ..create_ideal_config() };
    let airtime_us = (2_000_000_000_u64).div_ceil(bitrate_bps);
    let mut radio = create_radio(config, station_count);
    for step_index in 0..10_000 {
        for station in 0..station_count as u64 {
            radio.handle_transmit(Instant(step_index * airtime_us), PeerId(station), Destination::Broadcast, &PAYLOAD);
        }
    }
    let statistics = radio.get_statistics(Instant(10_000 * airtime_us));
    assert!((0.6..1.0).contains(&(statistics.total.airtime_us as f64 / statistics.time_us as f64)));
    let attempt_count = statistics.stations.values().map(|station| station.airtime_us).sum::<u64>() / airtime_us;
    statistics.collided_count as f64 / attempt_count as f64
}

/// Solves Bianchi's equations for the collision probability, given the window of each attempt at one frame.
fn compute_bianchi_collision_ratio(station_count: usize, windows: &[f64]) -> f64 {
    (0..1000).fold(0.0, |probability: f64, _| {
        let weights = || (0..).map(|index| probability.powi(index)).zip(windows);
        let slot_count: f64 = weights().map(|(weight, window)| weight * (window + 1.0) / 2.0).sum();
        let attempt_rate = weights().map(|(weight, _)| weight).sum::<f64>() / slot_count;
        0.9 * probability + 0.1 * (1.0 - (1.0 - attempt_rate).powi(station_count as i32 - 1))
    })
}

#[test]
fn backlogged_stations_collide_as_often_as_in_bianchis_model() {
    for (station_count, published_ratio) in [(5, 0.22), (20, 0.70), (80, 0.99)] {
        assert_near(measure_collision_ratio(1_000_000, station_count, false), published_ratio, 0.015);
        let ofdm_ratio = compute_bianchi_collision_ratio(station_count, &[16.0]);
        assert_near(measure_collision_ratio(6_000_000, station_count, false), ofdm_ratio, 0.015);
        let retry_windows = [32.0, 64.0, 128.0, 256.0, 512.0, 1024.0, 1024.0];
        let uplink_ratio = compute_bianchi_collision_ratio(station_count, &retry_windows);
        assert_near(measure_collision_ratio(1_000_000, station_count, true), uplink_ratio, 0.02);
    }
}

#[test]
fn frames_that_start_in_one_slot_are_lost_and_a_later_one_defers() {
    let mut radio = create_radio(RadioConfig { contention: true, ..create_ideal_config() }, 3);
    for (station, time_us) in [(0, 0), (1, 19), (2, 20)] {
        radio.handle_transmit(Instant(time_us), PeerId(station), Destination::Broadcast, &PAYLOAD);
    }
    let deliveries = drain_deliveries(&mut radio);
    assert_eq!(Vec::from_iter(deliveries.iter().map(|delivery| delivery.source.0)), [2, 2]);
    let backoff_us = deliveries[0].time.0 - (20 + 2000 + 50 + 2000 + 50_000);
    assert!(backoff_us.is_multiple_of(20) && backoff_us < 32 * 20, "{backoff_us}");
}

#[test]
fn an_access_point_repeats_collided_frames_after_their_retries() {
    let mut radio =
        create_radio(RadioConfig { contention: true, relay_interval_ms: 205.0, ..create_ideal_config() }, 5);
    (0..5).for_each(|station| radio.handle_transmit(START, PeerId(station), Destination::Broadcast, &PAYLOAD));
    let times_us = list_arrival_times_us(&mut radio);
    assert_eq!(times_us.len(), 20);
    assert!(times_us[0] >= 257_000 && times_us[19] >= times_us[0] + 4 * 2050, "{times_us:?}");
    let statistics = radio.get_statistics(Instant(1_000_000));
    assert!(statistics.collided_count >= 5 && statistics.total.frame_count == 5, "{statistics:?}");
}

#[test]
fn a_full_access_point_drops_its_oldest_frames() {
    for contention in [false, true] {
        let config =
            RadioConfig { contention, relay_interval_ms: 205.0, relay_buffer_frames: 3, ..create_ideal_config() };
        let mut radio = create_radio(config, 2);
        for (index, time_us) in (0..).zip([0, 0, 0, 0, 0, 204_900]) {
            radio.handle_transmit(Instant(time_us), PeerId(0), Destination::Broadcast, &[index]);
        }
        assert_eq!(
            Vec::from_iter(drain_deliveries(&mut radio).iter().map(|delivery| delivery.payload[0])),
            [2, 3, 4, 5]
        );
        assert_eq!(radio.get_statistics(Instant(1_000_000)).overflow_count, 2);
    }
}
