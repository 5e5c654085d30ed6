use std::num::NonZeroU64;
use std::ops::RangeInclusive;

use huddle_link::{GUARANTEED_FRACTION, Recipient, TrafficClass};
use huddle_radio::RadioConfig;
use huddle_types::{Destination, Medium};

use crate::network::{GOSSIP_BYTES, Network};

const TARGET_RANGE: RangeInclusive<f64> = 0.64..=0.70;

fn start_network(config: RadioConfig, group_sizes: &[usize]) -> Network {
    let mut network = Network::new(config, group_sizes, 1);
    for group in 0..group_sizes.len() {
        network.start_gossip(group);
        network.run_for(2.0);
    }
    network.run_for(18.0);
    network
}

#[track_caller]
fn assert_airtime(network: &mut Network, expected: RangeInclusive<f64>) {
    let ratio = network.measure_airtime_ratio(20.0);
    println!("{}: airtime {ratio:.3}", std::thread::current().name().unwrap());
    assert!(expected.contains(&ratio), "airtime is {ratio}");
}

macro_rules! test_convergence {
    ($($name:ident: $member_count:literal members, {$($field:ident: $value:expr),*};)*) => {$(
        #[test]
        fn $name() {
            let config = RadioConfig { $($field: $value,)* ..RadioConfig::default() };
            assert_airtime(&mut start_network(config, &[$member_count]), TARGET_RANGE);
        }
    )*};
}

test_convergence! {
    converges_at_500_kbit: 80 members, {bitrate_bps: 500_000};
    converges_at_2_mbit: 30 members, {bitrate_bps: 2_000_000};
    converges_without_frame_overhead: 40 members, {frame_overhead_bytes: 0};
    converges_with_large_frame_overhead: 80 members, {frame_overhead_bytes: 400};
    converges_on_a_clean_channel: 20 members, {loss: 0.0, latency_ms: 5.0, jitter_ms: 0.0};
    converges_at_half_loss: 80 members, {loss: 0.5};
    converges_with_fading: 80 members, {latency_ms: 250.0, jitter_ms: 100.0, loss_burst_ms: 300.0, collision_ratio: 0.25};
    converges_behind_an_access_point: 80 members, {relay_interval_ms: 100.0};
}

#[test]
fn estimation_costs_under_one_percent_of_the_channel_and_nothing_when_idle() {
    let mut network = start_network(RadioConfig::default(), &[80]);
    assert_airtime(&mut network, 0.66..=0.69);
    let frames_per_s = measure_gossip_rates(&mut network, 40.0).iter().sum::<f64>();
    let gossip_ratio = frames_per_s * (GOSSIP_BYTES + 110) as f64 * 8e-6;
    assert_airtime(&mut network, gossip_ratio - 0.01..=gossip_ratio + 0.01);
    network.stop_gossip();
    network.run_for(1.0);
    assert_airtime(&mut network, 0.0..=0.0);
}

#[test]
fn slow_channel_is_not_overloaded() {
    assert_airtime(
        &mut start_network(RadioConfig { bitrate_bps: 100_000, ..RadioConfig::default() }, &[5]),
        0.55..=0.72,
    );
}

#[test]
fn hidden_senders_do_not_cause_overload() {
    assert_airtime(&mut start_network(RadioConfig { hop_count: 3, ..RadioConfig::default() }, &[40]), 0.6..=0.7);
    let config = RadioConfig { medium: Medium::SharedUnicast, ..RadioConfig::default() };
    assert_airtime(&mut start_network(config, &[20]), 0.6..=0.7);
}

#[test]
fn capacity_is_measured_on_links_that_gossip_does_not_fill() {
    for (medium, bitrate_bps) in [(Medium::Broadcast, 20_000_000), (Medium::Unicast, 600_000)] {
        let network = start_network(RadioConfig { medium, bitrate_bps, ..RadioConfig::default() }, &[20]);
        let estimate = network.nodes[0].link.get_channel_estimate();
        let airtime_s = (GOSSIP_BYTES as f64 + estimate.frame_overhead_bytes) / estimate.bytes_per_s;
        let expected_s = ((GOSSIP_BYTES + 110) * 8) as f64 / bitrate_bps as f64;
        assert!((0.8..1.25).contains(&(airtime_s / expected_s)), "{medium:?}: {estimate:?}");
    }
}

fn measure_gossip_rates(network: &mut Network, duration_s: f64) -> Vec<f64> {
    network.nodes.iter_mut().for_each(|node| node.sent_gossip_count = 0);
    network.run_for(duration_s);
    network.nodes.iter().map(|node| node.sent_gossip_count as f64 / duration_s).collect()
}

#[test]
fn groups_share_the_channel_by_their_size() {
    let mut network = start_network(RadioConfig::default(), &[30, 20, 20, 10]);
    assert_airtime(&mut network, 0.72..=0.78);
    let rates = measure_gossip_rates(&mut network, 10.0);
    assert!(rates.iter().all(|rate| (0.85..1.15).contains(&(rate / rates[0]))), "{rates:?}");
}

#[test]
#[should_panic(expected = "bug 602")]
fn several_groups_keep_to_the_target_of_one_group() {
    let ratio = start_network(RadioConfig::default(), &[30, 20, 20, 10]).measure_airtime_ratio(20.0);
    assert!(ratio >= *TARGET_RANGE.start(), "airtime is {ratio}");
    assert!(ratio <= *TARGET_RANGE.end(), "bug 602: airtime is {ratio}");
}

#[test]
fn airtime_that_other_groups_release_is_used_within_a_second() {
    let mut network = start_network(RadioConfig::default(), &[20, 20, 20]);
    network.stop_gossip();
    network.start_gossip(0);
    network.run_for(1.0);
    let ratio = network.measure_airtime_ratio(2.0);
    assert!(ratio > 0.6, "airtime is {ratio}");
}

#[test]
fn short_datagrams_get_the_guaranteed_part_of_a_small_share_of_a_fast_channel() {
    const BITRATE_BPS: u64 = 6_000_000;
    const FRAME_BYTES: usize = 100;
    let mut network = Network::new(RadioConfig { bitrate_bps: BITRATE_BPS, ..RadioConfig::default() }, &[12; 8], 1);
    network.nodes.iter_mut().for_each(|node| node.link.set_bitrate(NonZeroU64::new(BITRATE_BPS).unwrap()));
    (0..8).for_each(|group| network.start_gossip(group));
    network.run_for(2.0);
    let mut sent_count = 0;
    for _ in 0..2000 {
        network.run_for(0.001);
        network.call_link(0, |link, now| {
            if link.get_grant_time(TrafficClass::Repair) <= now {
                link.send_gossip(now, TrafficClass::Repair, Destination::Broadcast, &[0; FRAME_BYTES]).unwrap();
                sent_count += 1;
            }
        });
    }
    let airtime_ratio = f64::from(sent_count) / 2.0 * ((FRAME_BYTES + 110) * 8) as f64 / BITRATE_BPS as f64;
    let guaranteed_ratio = GUARANTEED_FRACTION * TARGET_RANGE.start() / 8.0;
    assert!(airtime_ratio > 0.7 * guaranteed_ratio, "airtime is {airtime_ratio}, guarantee is {guaranteed_ratio}");
}

#[test]
fn overload_by_many_groups_keeps_the_throughput_of_a_contended_channel() {
    let mut network = Network::new(RadioConfig { contention: true, ..RadioConfig::default() }, &[20; 12], 1);
    let mut start = network.get_statistics();
    // Every member offers a message every 240 ms, which is 4 times the capacity.
    for step in 0..20_000 {
        let message = [0; 380];
        network.call_link(step % 240, |link, now| link.send_message(now, Recipient::Neighbors, &message)).unwrap();
        network.run_for(0.001);
        network.nodes[step % 240].events.clear();
        if step == 10_000 {
            start = network.get_statistics();
        }
    }
    let end = network.get_statistics();
    let intact_count = end.total.frame_count - start.total.frame_count - (end.collided_count - start.collided_count);
    let throughput = intact_count as f64 * 0.004 / 10.0;
    assert!(throughput > 0.6, "throughput is {throughput}");
    assert!(network.nodes[0].link.get_backoff_factor() > 1.0);
}

#[test]
fn crowd_of_small_groups_corrects_a_supplied_bitrate_that_is_four_times_off() {
    for supplied_bps in [250_000, 4_000_000] {
        let mut network = Network::new(RadioConfig { contention: true, ..RadioConfig::default() }, &[4; 20], 1);
        network.nodes.iter_mut().for_each(|node| node.link.set_bitrate(NonZeroU64::new(supplied_bps).unwrap()));
        assert_eq!(network.nodes[0].link.get_channel_estimate().bytes_per_s.round(), supplied_bps as f64 / 8.0);
        // Groups that start in the same slot would collide at every turn of this stand-in.
        for group in 0..20 {
            network.start_gossip(group);
            network.run_for(0.013);
        }
        network.run_for(30.0);
        for node in &network.nodes {
            let estimate = node.link.get_channel_estimate();
            let airtime_s = (GOSSIP_BYTES as f64 + estimate.frame_overhead_bytes) / estimate.bytes_per_s;
            let ratio = airtime_s / ((GOSSIP_BYTES + 110) as f64 * 8e-6);
            assert!((0.8..1.4).contains(&ratio), "supplied_bps={supplied_bps}: {estimate:?}");
        }
    }
}

#[test]
fn beacon_is_inferred_behind_an_access_point_and_not_on_a_direct_channel() {
    for (relay_interval_ms, expected_ms) in [(205.0, Some(205)), (0.0, None)] {
        let direct = RadioConfig { bitrate_bps: 20_000_000, latency_ms: 3.0, jitter_ms: 2.0, ..RadioConfig::default() };
        let mut network = start_network(RadioConfig { relay_interval_ms, contention: true, ..direct }, &[20]);
        let beacon = network.nodes[0].link.get_channel_estimate().beacon;
        assert_eq!(beacon.map(|beacon| (beacon.interval.as_secs_f64() * 200.0).round() as u32 * 5), expected_ms);
        // The stand-in for gossip waits for no grant, so this samples the grants of a whole interval.
        let mut deferred_count = 0;
        for _ in 0..205 {
            network.run_for(0.001);
            let is_deferred = network.call_link(0, |link, now| {
                link.handle_timeout(now);
                link.get_grant_time(TrafficClass::Repair) > now
            });
            deferred_count += usize::from(is_deferred);
        }
        let expected_range = if beacon.is_some() { 40..=130 } else { 0..=0 };
        assert!(expected_range.contains(&deferred_count), "deferred_count is {deferred_count}");
    }
}

#[test]
fn drop_in_bitrate_is_detected_from_queueing_delay() {
    let mut network = start_network(RadioConfig::default(), &[40]);
    network.replace_radio(RadioConfig { bitrate_bps: 400_000, ..RadioConfig::default() });
    network.run_for(25.0);
    assert_airtime(&mut network, 0.6..=0.7);
}

#[test]
fn false_reports_from_a_third_of_the_members_are_ignored() {
    for clock_rate in [0.2, 5.0] {
        let mut network = Network::new(RadioConfig::default(), &[40], 1);
        network.nodes[..13].iter_mut().for_each(|node| node.clock_rate = clock_rate);
        network.start_gossip(0);
        network.run_for(20.0);
        assert_airtime(&mut network, 0.62..=0.72);
    }
}

#[test]
fn flooding_members_and_outsiders_do_not_starve_gossip() {
    let mut network = start_network(RadioConfig::default(), &[40]);
    let expected_rate = measure_gossip_rates(&mut network, 5.0)[39];
    let outsider = network.add_node(1, 0.5);
    for _ in 0..600 {
        for flooder in [0, 1, 2, outsider] {
            network
                .call_link(flooder, |link, now| {
                    link.send_gossip(now, TrafficClass::Turn, Destination::Broadcast, &[0; 1300])
                })
                .unwrap();
        }
        network.run_for(0.05);
    }
    let rate = measure_gossip_rates(&mut network, 3.0)[39];
    assert!(network.get_statistics().overflow_count > 0 && rate > 0.85 * expected_rate, "{rate} of {expected_rate}");
}
