use std::ops::Range;
use std::time::Duration;

use huddle_link::{BlobId, FetchError, LinkError, LinkEvent, MAX_BLOB_BYTES, MIN_PAYLOAD_BYTES, Priority};
use huddle_radio::{RadioConfig, RadioFault};
use huddle_types::{Hash, Medium, codec};

use crate::network::{Network, generate_bytes, get_sender};

const SNAPSHOT_BYTES: usize = 25_000;
const TRIAL_COUNT: usize = 8;

fn publish_blob(network: &mut Network, source: usize, length: usize, priority: Priority) -> BlobId {
    network.call_link(source, |link, now| link.publish_blob(now, &generate_bytes(length), priority)).unwrap()
}

fn fetch_blob(network: &mut Network, receiver: usize, source: usize, id: BlobId, priority: Priority) {
    network.call_link(receiver, |link, now| link.fetch_blob(now, id, get_sender(source), priority)).unwrap();
}

fn take_results(network: &mut Network, receiver: usize) -> Vec<Result<Vec<u8>, FetchError>> {
    let events = network.nodes[receiver].events.drain(..);
    events
        .filter_map(|(_, event)| if let LinkEvent::Blob { result, .. } = event { Some(result) } else { None })
        .collect()
}

/// Transfers a blob from member 0, and returns the seconds until the last of `receivers` has it.
fn transfer_blob(network: &mut Network, receivers: Range<usize>, length: usize, priority: Priority) -> f64 {
    let start_time = network.now;
    let id = publish_blob(network, 0, length, priority);
    receivers.clone().for_each(|receiver| fetch_blob(network, receiver, 0, id, priority));
    for receiver in receivers {
        while network.nodes[receiver].events.is_empty() {
            network.run_for(0.01);
        }
        assert!(take_results(network, receiver) == [Ok(generate_bytes(length))], "member {receiver} has no blob");
    }
    (network.now - start_time).as_secs_f64()
}

fn create_busy_network(loss: f64) -> Network {
    let mut network = Network::new(RadioConfig { loss, ..RadioConfig::default() }, &[80], 1);
    network.start_gossip(0);
    network.run_for(15.0);
    network
}

#[test]
fn snapshot_reaches_one_or_all_receivers_in_one_transmission() {
    let cases = [(0.2, 1, false, 0.7), (0.2, 79, false, 0.8), (0.5, 79, false, 1.0), (0.2, 1, true, 1.5)];
    for (loss, receiver_count, is_busy, max_duration_s) in cases {
        let mut network = create_busy_network(loss);
        if !is_busy {
            network.stop_gossip();
            network.run_for(20.0);
        }
        let mut duration_s = 0.0;
        for trial in 0..TRIAL_COUNT {
            duration_s += transfer_blob(&mut network, 1..1 + receiver_count, SNAPSHOT_BYTES + trial, Priority::Urgent)
                / TRIAL_COUNT as f64;
            network.run_for(1.0);
        }
        let sent_bytes = network.nodes[0].link.get_statistics().sent_urgent_bytes as f64 / TRIAL_COUNT as f64;
        println!("loss {loss}, {receiver_count} receivers, busy {is_busy}: mean {duration_s:.2} s, {sent_bytes} bytes");
        assert!(duration_s <= max_duration_s);
        assert!(sent_bytes <= 2.0 * SNAPSHOT_BYTES as f64 / (1.0 - loss));
    }
}

#[test]
fn blobs_of_extreme_sizes_cross_each_medium() {
    for (medium, max_payload_bytes) in [(Medium::Broadcast, 1400), (Medium::Unicast, MIN_PAYLOAD_BYTES)] {
        let mut network = Network::new(RadioConfig { medium, max_payload_bytes, ..RadioConfig::default() }, &[3], 1);
        for length in [0, 1, 1400, MAX_BLOB_BYTES] {
            transfer_blob(&mut network, 1..3, length, Priority::Urgent);
        }
    }
}

#[test]
fn spare_blob_yields_to_gossip() {
    let mut network = create_busy_network(0.2);
    let busy_duration_s = transfer_blob(&mut network, 1..2, 20_000, Priority::Spare);
    network.stop_gossip();
    network.run_for(20.0);
    let idle_duration_s = transfer_blob(&mut network, 1..2, 20_001, Priority::Spare);
    assert!(
        busy_duration_s > 10.0 && idle_duration_s < busy_duration_s / 5.0,
        "{busy_duration_s} s, {idle_duration_s} s"
    );
}

#[test]
fn interrupted_fetch_resumes_from_another_source() {
    let mut network = Network::new(RadioConfig::default(), &[3], 1);
    let id = publish_blob(&mut network, 0, 200_000, Priority::Urgent);
    assert_eq!(publish_blob(&mut network, 1, 200_000, Priority::Urgent), id);
    fetch_blob(&mut network, 2, 0, id, Priority::Urgent);
    network.run_for(1.8);
    network.radio.set_fault(network.now, get_sender(0).peer, RadioFault::Disconnect(true));
    network.run_for(3.0);
    assert_eq!(take_results(&mut network, 2), [Err(FetchError::Timeout)]);

    fetch_blob(&mut network, 2, 1, id, Priority::Urgent);
    network.run_for(3.0);
    assert!(take_results(&mut network, 2) == [Ok(generate_bytes(200_000))]);
    assert!(network.nodes[1].link.get_statistics().sent_urgent_bytes < 100_000);
    assert!(network.nodes.iter().all(|node| node.link.poll_timeout().is_none()));
}

#[test]
fn repeated_requests_exhaust_only_their_senders_grant() {
    let mut network = Network::new(RadioConfig::default(), &[3], 1);
    let id = publish_blob(&mut network, 0, SNAPSHOT_BYTES, Priority::Urgent);
    for _ in 0..20 {
        fetch_blob(&mut network, 1, 0, id, Priority::Urgent);
        network.run_for(1.0);
    }
    let statistics = network.nodes[0].link.get_statistics();
    assert!(statistics.sent_urgent_bytes < 8 * SNAPSHOT_BYTES as u64 && statistics.drops.rate_limited > 0);
    fetch_blob(&mut network, 2, 0, id, Priority::Urgent);
    network.run_for(1.5);
    assert!(take_results(&mut network, 2) == [Ok(generate_bytes(SNAPSHOT_BYTES))]);
}

#[test]
fn forged_blob_ids_are_refused() {
    let mut network = Network::new(RadioConfig::default(), &[2], 1);
    for (length, symbol_bytes) in [(100u32, 0u16), (u32::MAX, 1000), (1_000_000, 1)] {
        let id = codec::decode(&codec::encode(&(Hash::ZERO, length, symbol_bytes))).unwrap();
        let result = network.call_link(1, |link, now| link.fetch_blob(now, id, get_sender(0), Priority::Urgent));
        assert_eq!(result, Err(LinkError::InvalidBlobId));
    }
}

#[test]
fn no_symbol_is_sent_in_a_reserved_interval() {
    let mut network = Network::new(RadioConfig::default(), &[2], 1);
    network.call_link(0, |link, now| link.reserve_interval(now..now + Duration::from_millis(800)));
    assert!(transfer_blob(&mut network, 1..2, 100, Priority::Urgent) > 0.8);
}
