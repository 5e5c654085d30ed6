use huddle_link::{
    DropCounts, Link, LinkConfig, LinkError, LinkEvent, MAX_GOSSIP_BYTES, MIN_PAYLOAD_BYTES, TrafficClass,
};
use huddle_radio::RadioConfig;
use huddle_types::{Destination, GroupKey, Instant, Medium, PeerId};
use proptest::prelude::*;

use crate::network::{create_link, generate_bytes, get_sender};

fn create_pair(max_payload_bytes: usize) -> (Link, Link) {
    let config = RadioConfig { max_payload_bytes, ..RadioConfig::default() };
    (create_link(0, 0, &config, 1), create_link(1, 0, &config, 1))
}

fn seal_frame(link: &mut Link, frame: &[u8]) -> Vec<Vec<u8>> {
    link.send_gossip(Instant(0), TrafficClass::Turn, Destination::Broadcast, frame).unwrap();
    std::iter::from_fn(|| link.poll_transmit()).map(|transmit| transmit.payload).collect()
}

fn open_datagrams(link: &mut Link, datagrams: &[Vec<u8>]) -> Vec<LinkEvent> {
    datagrams.iter().for_each(|datagram| _ = link.handle_datagram(Instant(0), PeerId(0), datagram));
    std::iter::from_fn(|| link.poll_event()).collect()
}

#[test]
fn first_frame_is_encrypted_and_carries_a_report() {
    let (mut sender, mut receiver) = create_pair(1400);
    let frame = b"a plaintext gossip frame".to_vec();
    let datagrams = seal_frame(&mut sender, &frame);
    assert_eq!(datagrams.iter().map(Vec::len).collect::<Vec<_>>(), [frame.len() + 21]);
    assert!(!datagrams[0].windows(9).any(|window| window == b"plaintext"));
    assert_eq!(open_datagrams(&mut receiver, &datagrams), [LinkEvent::Gossip { peer: PeerId(0), frame }]);
}

#[test]
fn every_flipped_bit_and_truncation_is_a_counted_drop() {
    let (mut sender, mut receiver) = create_pair(1400);
    let datagram = seal_frame(&mut sender, &[7]).remove(0);
    let mut invalid: Vec<_> = (0..datagram.len()).map(|length| datagram[..length].to_vec()).collect();
    for bit in 0..8 * datagram.len() {
        let mut copy = datagram.clone();
        copy[bit / 8] ^= 1 << (bit % 8);
        invalid.push(copy);
    }
    assert_eq!(open_datagrams(&mut receiver, &invalid), []);
    let expected = DropCounts { unknown_version: 2, wrong_key: 12 + 174, malformed: 10 };
    assert_eq!(receiver.get_statistics().drops, expected);
}

#[test]
fn other_group_keys_do_not_open_a_frame() {
    let datagrams = seal_frame(&mut create_pair(1400).0, b"frame");
    for group in 1..200 {
        let mut outsider = create_link(1, group, &RadioConfig::default(), 1);
        assert_eq!(open_datagrams(&mut outsider, &datagrams), []);
        assert_eq!(outsider.get_statistics().drops.wrong_key, 1);
    }
}

#[test]
fn arguments_beyond_the_limits_are_refused() {
    let length = MAX_GOSSIP_BYTES + 1;
    let result =
        create_pair(1400).0.send_gossip(Instant(0), TrafficClass::Turn, Destination::Broadcast, &vec![0; length]);
    assert_eq!(result, Err(LinkError::TooLarge { length, limit: MAX_GOSSIP_BYTES }));
    let (group_key, member) = (GroupKey([0; 32]), get_sender(0).member);
    let config = LinkConfig { group_key, member, medium: Medium::Broadcast, max_payload_bytes: 20, seed: 0 };
    assert_eq!(Link::new(config, Instant(0)).err(), Some(LinkError::PayloadLimitTooSmall(20)));
}

proptest! {
    #[test]
    fn fragmented_frame_survives_one_loss_reordering_and_duplication(
        max_payload_bytes in MIN_PAYLOAD_BYTES..1500,
        excess_bytes in prop_oneof![0..300usize, 0..MAX_GOSSIP_BYTES],
        lost in any::<prop::sample::Index>(),
    ) {
        let (mut sender, mut receiver) = create_pair(max_payload_bytes);
        let frame = generate_bytes((max_payload_bytes - 8 + excess_bytes).min(MAX_GOSSIP_BYTES));
        let mut datagrams = seal_frame(&mut sender, &frame);
        prop_assert!(datagrams.iter().all(|datagram| datagram.len() <= max_payload_bytes));
        datagrams.remove(lost.index(datagrams.len()));
        datagrams.reverse();
        datagrams.extend_from_within(..);
        let mut events = open_datagrams(&mut receiver, &datagrams);
        if events.is_empty() {
            // With no symbol to spare, about one RaptorQ system in 256 is singular.
            prop_assert_eq!(datagrams.len() / 2, (frame.len() + 2).div_ceil(max_payload_bytes - 17));
            events = open_datagrams(&mut receiver, &seal_frame(&mut sender, &frame));
        }
        prop_assert_eq!(events, [LinkEvent::Gossip { peer: PeerId(0), frame }]);
    }
}

#[test]
fn datagrams_of_earlier_releases_and_of_this_build_are_not_interchangeable() {
    // The gossip frame "frame" of group 0 in wire versions 3 and 4. Each drops any other value of the first two bits.
    let released = [
        vec![234, 144, 57, 227, 249, 58, 40, 21, 244, 185, 170, 17, 133, 70, 99, 84, 193],
        vec![
            106, 88, 21, 219, 218, 36, 139, 128, 129, 2, 233, 245, 236, 237, 177, 26, 123, 235, 90, 132, 7, 120, 187,
            54, 136,
        ],
    ];
    let (mut sender, mut receiver) = create_pair(1400);
    let version_field = seal_frame(&mut sender, b"frame")[0][0] >> 6;
    // Wire version 2 sent 2.
    assert!(![2, released[0][0] >> 6, released[1][0] >> 6].contains(&version_field));
    assert_eq!(open_datagrams(&mut receiver, &released), []);
    assert_eq!(receiver.get_statistics().drops.unknown_version, 2);
}
