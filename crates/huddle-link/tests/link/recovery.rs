//! The channel estimate returns to the true rate once whatever has lowered it ends.

use std::time::Duration;

use huddle_link::{Link, TrafficClass};
use huddle_radio::RadioConfig;
use huddle_types::{Destination, Instant, PeerId};

use crate::network::{GOSSIP_BYTES, Network, create_link};

/// Returns the estimated airtime of a gossip frame, relative to that on the default radio.
fn get_slowdown(link: &Link) -> f64 {
    let estimate = link.get_channel_estimate();
    (GOSSIP_BYTES as f64 + estimate.frame_overhead_bytes) / estimate.bytes_per_s / ((GOSSIP_BYTES + 109) as f64 * 8e-6)
}

/// Runs busy groups on the default radio, for 30 s on `faulty`, and for 20 s on `later`. Asserts that the estimates are right.
fn assert_recovery(faulty: RadioConfig, later: RadioConfig) {
    for (member_count, seed) in [2, 3, 5, 12, 40].into_iter().cycle().zip(1..=15) {
        let mut network = Network::new(RadioConfig::default(), &[member_count], seed);
        network.start_gossip(0);
        network.run_for(20.0);
        for (config, duration_s) in [(faulty.clone(), 30.0), (later.clone(), 20.0)] {
            network.replace_radio(config);
            network.run_for(duration_s);
        }
        let slowdown = network.nodes.iter().map(|node| get_slowdown(&node.link)).fold(0.0, f64::max);
        assert!(slowdown < 1.5, "slowdown is {slowdown} with member_count {member_count} and seed {seed}");
    }
}

#[test]
fn estimate_recovers_after_high_latency() {
    assert_recovery(RadioConfig { latency_ms: 1500.0, ..RadioConfig::default() }, RadioConfig::default());
}

#[test]
fn lasting_rise_in_latency_does_not_lower_the_estimate() {
    let config = RadioConfig { latency_ms: 1500.0, ..RadioConfig::default() };
    assert_recovery(config.clone(), config);
}

#[test]
fn estimate_recovers_after_a_low_bitrate() {
    assert_recovery(RadioConfig { bitrate_bps: 100_000, ..RadioConfig::default() }, RadioConfig::default());
}

#[test]
fn estimate_is_bounded_during_a_slow_replay_and_recovers_after_it() {
    for (interval_ms, seed) in [10, 40, 100, 500].into_iter().cycle().zip(1..=12) {
        let [mut link, mut neighbor] = [0, 1].map(|index| create_link(index, 0, &RadioConfig::default(), seed));
        link.set_voting(true);
        link.set_voter_count(1);
        let mut now = Instant(0);
        neighbor.send_gossip(now, TrafficClass::Turn, Destination::Broadcast, &[0]).unwrap();
        link.handle_datagram(now, PeerId(1), &neighbor.poll_transmit().unwrap().payload);
        // These turns carry reports, and some are followed by a probe train.
        for _ in 0..300 {
            now += Duration::from_millis(5);
            link.send_gossip(now, TrafficClass::Turn, Destination::Broadcast, &[0; GOSSIP_BYTES]).unwrap();
        }
        for transmit in Vec::from_iter(std::iter::from_fn(|| link.poll_transmit())) {
            now += Duration::from_millis(interval_ms);
            link.handle_datagram(now, PeerId(2), &transmit.payload);
            assert!(get_slowdown(&link) < 16.0, "slowdown is {} with seed {seed}", get_slowdown(&link));
        }
        link.handle_timeout(now + Duration::from_secs(12));
        assert!(get_slowdown(&link) < 1.5, "slowdown is {} with seed {seed}", get_slowdown(&link));
        assert!(link.get_channel_estimate().airtime_share > 0.5, "{:?}", link.get_channel_estimate());
    }
}
