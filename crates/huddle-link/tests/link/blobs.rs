use std::time::Duration;

use huddle_link::blob::{Blob, BlobReceiver, BlobSender, MAX_BLOB_BYTES, Order, Reception, Requester, Symbol, Topic};
use huddle_link::{LinkEvent, MIN_PAYLOAD_BYTES, MemberId, Priority};
use huddle_radio::RadioConfig;
use huddle_types::{Destination, DirectVerifier, Instant, Medium, PeerId, SecretKey};

use crate::network::{Network, generate_bytes};

const SNAPSHOT_BYTES: usize = 25_000;
const TRIAL_COUNT: usize = 8;

fn create_order(now: Instant, length: usize, held_count: u16) -> Order {
    Order {
        topic: Topic::default(),
        destination: Destination::Broadcast,
        priority: Priority::Urgent,
        blobs: vec![(Blob::new(generate_bytes(length)), held_count)],
        report_time: now,
        signing_key: None,
    }
}

fn create_sender(first_index: u16, order: Order) -> BlobSender {
    let mut sender = BlobSender::new(1000, first_index);
    sender.set_order(Instant(0), Requester::Address(PeerId(1)), 0, order);
    sender
}

fn build_symbol(sender: &mut BlobSender) -> Option<Vec<u8>> {
    sender.build_symbol(Instant(0), Priority::Urgent).map(|(_, bytes)| bytes)
}

/// Transfers a blob from member 0 to the next `receiver_count` members, and returns the seconds until the last has it.
/// Whenever the sender is idle, it learns what the slowest receiver holds.
fn transfer_blob(network: &mut Network, receiver_count: usize, length: usize, priority: Priority) -> f64 {
    let start_time = network.now;
    let mut receivers = Vec::from_iter((1..=receiver_count).map(|index| (index, BlobReceiver::default())));
    let count_symbols = |receiver: &BlobReceiver| receiver.list_partials(false).first().map_or(0, |&(_, count)| count);
    network.nodes.iter_mut().for_each(|node| node.events.clear());
    while let Some(held_count) = receivers.iter().map(|(_, receiver)| count_symbols(receiver)).min() {
        network.call_link(0, |link, now| {
            if !link.blob_sender().has_symbol(priority) {
                let order = create_order(now.saturating_sub(Duration::from_millis(100)), length, held_count);
                link.blob_sender().set_order(now, Requester::Address(PeerId(1)), 0, Order { priority, ..order });
            }
        });
        network.run_for(0.05);
        receivers.retain_mut(|(index, receiver)| {
            !network.nodes[*index].events.drain(..).any(|(_, event)| {
                let LinkEvent::Symbol { symbol, .. } = event else { return false };
                matches!(receiver.insert_symbol(symbol, None), Reception::Complete(bytes) if bytes == generate_bytes(length))
            })
        });
    }
    network.call_link(0, |link, _| link.blob_sender().cancel_order(Requester::Address(PeerId(1)), 0));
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
            duration_s += transfer_blob(&mut network, receiver_count, SNAPSHOT_BYTES + trial, Priority::Urgent)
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
            assert!(transfer_blob(&mut network, 2, length, Priority::Urgent) < 120.0);
        }
    }
}

#[test]
fn spare_blob_yields_to_gossip() {
    let mut network = create_busy_network(0.2);
    let busy_duration_s = transfer_blob(&mut network, 1, 20_000, Priority::Spare);
    network.stop_gossip();
    network.run_for(20.0);
    let idle_duration_s = transfer_blob(&mut network, 1, 20_001, Priority::Spare);
    // At 20% loss the blob is 25 kB, which take 1.67 s in 12% of the channel, before the datagrams' overhead.
    assert!(
        (1.67..3.0).contains(&busy_duration_s) && idle_duration_s < 0.6,
        "{busy_duration_s} s, {idle_duration_s} s"
    );
}

#[test]
fn no_symbol_is_sent_in_a_reserved_interval() {
    let mut network = Network::new(RadioConfig::default(), &[2], 1);
    network.call_link(0, |link, now| link.reserve_interval(now..now + Duration::from_millis(800)));
    assert!(transfer_blob(&mut network, 1, 100, Priority::Urgent) > 0.8);
}

#[test]
fn symbols_of_two_senders_add_up() {
    let mut senders = [0, 30_000].map(|first_index| create_sender(first_index, create_order(Instant(0), 20_000, 0)));
    let mut receiver = BlobReceiver::default();
    let mut insert_next = |index: usize| {
        receiver.insert_symbol(Symbol::parse(&build_symbol(&mut senders[index % 2]).unwrap()).unwrap(), None)
    };
    assert!((0..23).any(|index| insert_next(index) == Reception::Complete(generate_bytes(20_000))));
}

#[test]
fn forged_checkpoints_of_a_third_of_the_voters_displace_no_incomplete_blob() {
    const FORGED_BLOB_COUNT: usize = 26 * 4;
    let (mut sender, mut receiver) = (create_sender(0, create_order(Instant(0), 20_000, 0)), BlobReceiver::default());
    let take_symbol = |sender: &mut BlobSender| Symbol::parse(&build_symbol(sender).unwrap()).unwrap();
    (0..10).for_each(|_| _ = receiver.insert_symbol(take_symbol(&mut sender), None));
    for length in (5000..).take(FORGED_BLOB_COUNT) {
        receiver.insert_symbol(take_symbol(&mut create_sender(0, create_order(Instant(0), length, 0))), None);
    }
    assert!(receiver.list_partials(false).contains(&(Blob::new(generate_bytes(20_000)).tag(), 10)));
}

#[test]
fn wrong_symbols_spoil_an_unsigned_transfer_but_not_a_signed_one() {
    let key = SecretKey::from_seed([1; 32]);
    let mut sender = create_sender(0, Order { signing_key: Some(key.clone()), ..create_order(Instant(0), 20_000, 0) });
    let (mut receiver, mut results) = (BlobReceiver::default(), Vec::new());
    while let Some(mut bytes) = build_symbol(&mut sender) {
        let genuine = Symbol::parse(&bytes).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        let altered = Symbol::parse(&bytes).unwrap();
        assert!(
            genuine.verify(&key.get_public_key(), &DirectVerifier)
                && !altered.verify(&key.get_public_key(), &DirectVerifier)
        );
        results.extend([
            receiver.insert_symbol(altered, None),
            receiver.insert_symbol(genuine, Some(key.get_public_key())),
        ]);
    }
    results.retain(|result| !matches!(result, Reception::Incomplete(_)));
    assert!(results == [Reception::Corrupt, Reception::Complete(generate_bytes(20_000))]);
}

/// Bug 3040.
#[test]
fn symbols_of_two_signers_add_up() {
    let (mut receiver, mut results) = (BlobReceiver::default(), Vec::new());
    for index in [1, 2] {
        let key = SecretKey::from_seed([index; 32]);
        let order = Order { signing_key: Some(key.clone()), ..create_order(Instant(0), 20_000, 0) };
        let mut sender = create_sender(1000 * u16::from(index), order);
        let symbols = (0..14).map(|_| Symbol::parse(&build_symbol(&mut sender).unwrap()).unwrap());
        results.extend(symbols.map(|symbol| receiver.insert_symbol(symbol, Some(key.get_public_key()))));
    }
    assert!(results.contains(&Reception::Complete(generate_bytes(20_000))));
}

#[test]
fn a_signed_request_gets_half_of_the_symbols_among_any_number_of_unsigned_ones() {
    let mut sender = BlobSender::new(1000, 0);
    for peer in 0..2000 {
        sender.set_order(Instant(0), Requester::Address(PeerId(peer)), 0, create_order(Instant(0), 5000, 0));
        if peer == 10 {
            sender.set_order(Instant(0), Requester::Account(MemberId([1; 4])), 0, create_order(Instant(0), 9000, 0));
        }
    }
    let tag = Blob::new(generate_bytes(9000)).tag();
    let tags = (0..10).map(|_| Symbol::parse(&build_symbol(&mut sender).unwrap()).unwrap().get_tag());
    assert_eq!(tags.filter(|&other| other == tag).count(), 5);
}

#[test]
fn a_requester_that_never_stops_loses_its_priority() {
    let mut sender = BlobSender::new(1000, 0);
    let mut count_urgent_symbols = |peer| {
        sender.set_order(Instant(0), Requester::Address(PeerId(peer)), 0, create_order(Instant(1), SNAPSHOT_BYTES, 0));
        std::iter::from_fn(|| build_symbol(&mut sender)).count()
    };
    assert!((0..100).map(|_| count_urgent_symbols(1)).sum::<usize>() < 600);
    assert!(count_urgent_symbols(2) > 25);
}

#[test]
fn symbols_with_impossible_sizes_are_refused() {
    let bytes = build_symbol(&mut create_sender(0, create_order(Instant(0), MAX_BLOB_BYTES, 0))).unwrap();
    let header_bytes = (0..bytes.len()).find(|&length| Symbol::parse(&bytes[..=length]).is_some()).unwrap();
    let one_byte_symbol = Symbol::parse(&bytes[..=header_bytes]).unwrap();
    assert_eq!(BlobReceiver::default().insert_symbol(one_byte_symbol, None), Reception::Corrupt);
    let mut oversized = bytes;
    oversized[8] |= 1;
    assert_eq!(Symbol::parse(&oversized), None);
}
