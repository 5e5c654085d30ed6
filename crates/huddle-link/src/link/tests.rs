//! Tests of input that only a holder of the group key can produce.

use huddle_types::GroupKey;
use proptest::prelude::*;

use super::*;

const GROUP_KEY: GroupKey = GroupKey([1; 32]);
const SOURCE: Sender = Sender { member: MemberId([0; 4]), peer: PeerId(0) };

fn create_link(index: u8) -> Link {
    let (member, seed) = (MemberId([index; 4]), index.into());
    let config = LinkConfig { group_key: GROUP_KEY, member, medium: Medium::Broadcast, max_payload_bytes: 200, seed };
    Link::new(config, Instant(0)).unwrap()
}

/// Fetches a blob from `SOURCE`. `corrupting_peer` replaces every third symbol with a wrong one.
fn fetch_with_corruption(corrupting_peer: PeerId) -> Result<Vec<u8>, FetchError> {
    let (mut server, mut client) = (create_link(0), create_link(1));
    let id = server.publish_blob(Instant(0), &[7; 5000], Priority::Urgent).unwrap();
    client.fetch_blob(Instant(0), id, SOURCE, Priority::Urgent).unwrap();
    let (mut now, mut symbol_count) = (Instant(0), 0);
    loop {
        now += Duration::from_millis(1);
        client.handle_timeout(now);
        server.handle_timeout(now);
        while let Some(transmit) = client.poll_transmit() {
            server.handle_datagram(now, PeerId(1), &transmit.payload);
        }
        while let Some(transmit) = server.poll_transmit() {
            let (content, mut plaintext) = server.cipher.open_datagram(&transmit.payload).unwrap();
            symbol_count += 1;
            let is_corrupted = symbol_count % 3 == 0;
            *plaintext.last_mut().unwrap() ^= u8::from(is_corrupted);
            let peer = if is_corrupted { corrupting_peer } else { SOURCE.peer };
            client.handle_datagram(now, peer, &server.cipher.seal_datagram(content, &plaintext));
        }
        if let Some(LinkEvent::Blob { source: SOURCE, result, .. }) = client.poll_event() {
            return result;
        }
    }
}

#[test]
fn wrong_symbols_from_the_source_are_blamed_on_it() {
    assert_eq!(fetch_with_corruption(SOURCE.peer), Err(FetchError::Corrupt));
}

#[test]
fn wrong_symbols_from_another_peer_do_not_fail_the_fetch() {
    assert_eq!(fetch_with_corruption(PeerId(9)), Ok(vec![7; 5000]));
}

proptest! {
    #[test]
    fn arbitrary_authentic_packets_keep_the_estimate_usable(
        packets in prop::collection::vec(
            (0..3u64, 0..300_000u64, 0..7u8, prop::collection::vec(prop_oneof![4 => 0..2u8, 1 => any::<u8>()], 0..100)),
            0..300,
        ),
    ) {
        let (mut link, mut now) = (create_link(1), Instant(0));
        link.set_voter_count(10);
        for (peer, delay_us, kind, bytes) in packets {
            now += Duration::from_micros(delay_us);
            let datagram = link.cipher.seal_datagram(Content::Packet, &[&[kind], &bytes[..]].concat());
            link.handle_datagram(now, PeerId(peer), &datagram);
            link.send_gossip(now, TrafficClass::Turn, Destination::Broadcast, &bytes).unwrap();
            prop_assert!(!link.get_channel_estimate().get_frame_interval(100.0).is_zero());
        }
    }
}
