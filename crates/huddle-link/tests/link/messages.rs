use huddle_link::{LinkEvent, Recipient, TrafficClass};
use huddle_radio::RadioConfig;
use huddle_types::{Destination, Instant, Medium, PeerId};

use crate::network::{Network, create_link, generate_bytes, get_sender};

/// Returns an idle network whose members know their neighbors.
fn create_network(config: RadioConfig, member_count: usize) -> Network {
    let mut network = Network::new(config, &[member_count], 1);
    network.start_gossip(0);
    network.run_for(10.0);
    network.stop_gossip();
    network.run_for(2.0);
    network
}

fn send_message(network: &mut Network, origin: usize, recipient: Recipient, payload: &[u8]) {
    network.call_link(origin, |link, now| link.send_message(now, recipient, payload)).unwrap();
}

/// Sends a request from member 0 to all, each of which replies once. Returns the numbers of requests and replies that
/// were delivered, and of datagrams that the request took.
fn exchange_messages(network: &mut Network, length: usize) -> (usize, usize, u64) {
    let payload = generate_bytes(length);
    let start_count = network.get_statistics().total.frame_count;
    send_message(network, 0, Recipient::All, &payload);
    network.run_for(2.0);
    let frame_count = network.get_statistics().total.frame_count - start_count;
    let mut request_count = 0;
    for index in 1..network.nodes.len() {
        let events = std::mem::take(&mut network.nodes[index].events);
        assert!(events.len() <= 1, "member {index} received a duplicate");
        if let Some((_, LinkEvent::Message { sender, payload: received })) = events.first() {
            assert_eq!((sender.member, received), (get_sender(0).member, &payload));
            send_message(network, index, Recipient::Member(sender.member), &[1; 70]);
            request_count += 1;
        }
    }
    network.run_for(3.0);
    assert!(network.nodes[1..].iter().all(|node| node.events.is_empty()));
    (request_count, std::mem::take(&mut network.nodes[0].events).len(), frame_count)
}

#[test]
fn message_to_all_on_one_hop_is_one_datagram() {
    let mut network = create_network(RadioConfig { loss: 0.0, ..RadioConfig::default() }, 80);
    assert_eq!(exchange_messages(&mut network, 40), (79, 79, 1));
}

#[test]
fn restarted_group_relays_a_message_a_few_times() {
    let mut network = Network::new(RadioConfig::default(), &[80], 1);
    let (request_count, _, frame_count) = exchange_messages(&mut network, 40);
    assert_eq!(request_count, 79);
    assert!(frame_count <= 30, "{frame_count} datagrams");
}

#[test]
fn request_and_replies_cross_three_hops() {
    let mut network = create_network(RadioConfig { hop_count: 3, ..RadioConfig::default() }, 40);
    let counts @ (request_count, reply_count, frame_count) = exchange_messages(&mut network, 40);
    assert!(request_count >= 35 && reply_count >= 27 && frame_count <= 25, "{counts:?}");
}

#[test]
fn request_and_replies_cross_a_mesh_with_small_frames() {
    let config =
        RadioConfig { medium: Medium::Unicast, max_links: 6, max_payload_bytes: 180, ..RadioConfig::default() };
    let counts @ (request_count, reply_count, _) = exchange_messages(&mut create_network(config, 80), 300);
    assert!(request_count >= 75 && reply_count >= 54, "{counts:?}");
}

#[test]
fn replayed_message_is_delivered_once_and_a_flood_under_a_members_address_does_not_silence_it() {
    let config = RadioConfig::default();
    let (mut sender, mut receiver) = (create_link(0, 0, &config, 1), create_link(1, 0, &config, 1));
    let mut deliver_messages = |peer, message_count, copy_count| {
        for _ in 0..message_count {
            sender.send_unscheduled_message(Instant(0), Recipient::Neighbors, b"retry").unwrap();
            let datagram = sender.poll_transmit().unwrap().payload;
            (0..copy_count).for_each(|_| _ = receiver.handle_datagram(Instant(0), PeerId(peer), &datagram));
        }
        std::iter::from_fn(|| receiver.poll_event()).count()
    };
    assert_eq!(deliver_messages(0, 2, 5), 2);
    assert_eq!(deliver_messages(0, 1000, 1), 1000);
    assert_eq!(deliver_messages(0, 1, 1), 1);
}

fn create_unicast_network(medium: Medium, member_count: usize) -> Network {
    let mut network = create_network(RadioConfig { medium, loss: 0.0, ..RadioConfig::default() }, member_count);
    for index in 0..member_count {
        network
            .call_link(index, |link, now| link.send_gossip(now, TrafficClass::Turn, Destination::Broadcast, &[0]))
            .unwrap();
    }
    network.run_for(2.0);
    network
}

#[test]
fn unicast_message_to_a_neighbor_or_a_requester_is_one_frame() {
    let mut network = create_unicast_network(Medium::Unicast, 20);
    send_message(&mut network, 3, Recipient::Neighbors, b"request");
    network.run_for(1.0);
    for (recipient, receiver) in [(Recipient::Requesters, 3), (Recipient::Member(get_sender(7).member), 7)] {
        network.nodes.iter_mut().for_each(|node| node.events.clear());
        let start_count = network.get_statistics().total.frame_count;
        send_message(&mut network, 0, recipient, b"reply");
        network.run_for(1.0);
        assert_eq!(network.get_statistics().total.frame_count - start_count, 1);
        assert_eq!(network.nodes[receiver].events.len(), 1);
    }
}

/// Bug 3180. Members that pull from a hub hear each other only every few minutes.
#[test]
fn message_to_a_silent_neighbor_on_a_shared_unicast_channel_is_one_frame() {
    let mut network = create_unicast_network(Medium::SharedUnicast, 12);
    network.run_for(35.0);
    for receiver in 1..12 {
        let start_count = network.get_statistics().total.frame_count;
        send_message(&mut network, 0, Recipient::Member(get_sender(receiver).member), b"state");
        network.run_for(1.0);
        assert_eq!(network.get_statistics().total.frame_count - start_count, 1);
    }
}

/// Returns the airtime ratio while 12 members together send `requests_per_s`.
fn measure_request_airtime(network: &mut Network, requests_per_s: usize, duration_s: usize) -> f64 {
    let start = network.get_statistics();
    for index in (0..12).cycle().take(duration_s * requests_per_s) {
        send_message(network, index, Recipient::Neighbors, &[0; 40]);
        network.run_for(1.0 / requests_per_s as f64);
    }
    network.get_statistics().compute_airtime_ratio(&start)
}

#[test]
#[should_panic(expected = "bug 602")]
fn requests_of_an_idle_group_take_a_fifth_of_a_shared_unicast_channel_at_most() {
    let mut network = create_unicast_network(Medium::SharedUnicast, 12);
    measure_request_airtime(&mut network, 50, 5);
    let airtime_ratio = measure_request_airtime(&mut network, 50, 20);
    assert!(airtime_ratio >= 0.05, "airtime is {airtime_ratio}");
    assert!(airtime_ratio < 0.2, "bug 602: airtime is {airtime_ratio}, and would be 0.7 without a limit");
}

#[test]
fn requests_of_all_members_take_a_bounded_part_of_a_shared_unicast_channel() {
    let mut network = create_unicast_network(Medium::SharedUnicast, 12);
    let run_requests = |network: &mut Network, duration_s| measure_request_airtime(network, 100, duration_s);
    run_requests(&mut network, 5);
    let airtime_ratio = run_requests(&mut network, 20);
    assert!((0.05..0.72).contains(&airtime_ratio), "airtime is {airtime_ratio}, and the offered load is 1.4");

    network.start_gossip(0);
    network.run_for(30.0);
    let turn_ratio = network.measure_airtime_ratio(20.0);
    let added_ratio = run_requests(&mut network, 20) - turn_ratio;
    assert!(added_ratio < 0.2, "requests add {added_ratio} to the turns' {turn_ratio}");
}

#[test]
fn messages_of_all_members_together_keep_to_the_idle_airtime() {
    let mut network = create_network(RadioConfig::default(), 40);
    network.start_gossip(0);
    network.run_for(15.0);
    let mut offer_messages = |message_count| {
        let start = network.get_statistics();
        for index in (0..40).cycle().take(message_count) {
            send_message(&mut network, index, Recipient::Neighbors, &[0; 600]);
            network.run_for(0.002);
        }
        network.get_statistics().compute_airtime_ratio(&start)
    };
    offer_messages(1500);
    let airtime_ratio = offer_messages(2500);
    assert!((0.75..0.96).contains(&airtime_ratio), "airtime is {airtime_ratio}, and the offered load is 3.5");
    assert_eq!(network.get_statistics().overflow_count, 0);
}

/// Returns a lossless mesh of 80 nodes that know their distances to the first `voter_count`.
fn create_mesh(voter_count: usize) -> Network {
    let config = RadioConfig { medium: Medium::Unicast, max_links: 6, loss: 0.0, ..RadioConfig::default() };
    let mut network = Network::new(config, &[80], 1);
    network.nodes[voter_count..].iter_mut().for_each(|node| node.link.set_voting(false));
    // Each round of hellos spreads the distances by one hop.
    for _ in 0..8 {
        for index in 0..80 {
            network
                .call_link(index, |link, now| link.send_gossip(now, TrafficClass::Repair, Destination::Broadcast, &[0]))
                .unwrap();
        }
        network.run_for(0.5);
    }
    network.nodes.iter_mut().for_each(|node| node.events.clear());
    network
}

#[test]
fn retries_get_past_the_member_that_claims_to_be_the_nearest_voter() {
    let mut network = create_mesh(27);
    for origin in 27..30 {
        for _ in 0..150 {
            send_message(&mut network, origin, Recipient::NearestVoter, &[1; 70]);
            network.run_for(0.05);
        }
        network.run_for(1.0);
        let event_counts = network.nodes.iter_mut().map(|node| node.events.drain(..).count());
        assert!(event_counts.filter(|&count| count > 0).count() > 1, "node {origin} reaches only one voter");
    }
}

#[test]
fn message_to_the_nearest_voter_crosses_a_mesh_without_a_flood() {
    let mut network = create_mesh(1);
    let start_count = network.get_statistics().total.frame_count;
    (1..80).for_each(|origin| send_message(&mut network, origin, Recipient::NearestVoter, &[1; 70]));
    network.run_for(3.0);
    let frame_count = network.get_statistics().total.frame_count - start_count;
    assert_eq!(network.nodes[0].events.len(), 79);
    assert!(network.nodes[1..].iter().all(|node| node.events.is_empty()));
    assert!(frame_count < 79 * 12, "{frame_count} datagrams");
}

#[test]
fn relayed_messages_of_many_neighbors_do_not_delay_an_own_one() {
    let (config, now) = (RadioConfig::default(), Instant(0));
    let mut link = create_link(0, 0, &config, 1);
    for index in 1..=30 {
        let mut neighbor = create_link(index, 0, &config, 1);
        neighbor.send_message(now, Recipient::All, b"ping").unwrap();
        link.handle_datagram(now, get_sender(index).peer, &neighbor.poll_transmit().unwrap().payload);
    }
    while link.poll_transmit().is_some() {}
    link.send_message(now, Recipient::Neighbors, &generate_bytes(200)).unwrap();
    while let Some(time) = link.poll_timeout() {
        link.handle_timeout(time);
    }
    let lengths = Vec::from_iter(std::iter::from_fn(|| link.poll_transmit()).map(|transmit| transmit.payload.len()));
    assert!(lengths.len() > 6 && lengths[..2].iter().any(|&length| length > 200), "{lengths:?}");
}
