//! Tests of input that only a holder of the group key can produce.

use huddle_types::GroupKey;
use proptest::prelude::*;

use super::*;

const GROUP_KEY: GroupKey = GroupKey([1; 32]);

fn create_link(index: u8) -> Link {
    let (member, seed) = (MemberId([index; 4]), index.into());
    let config = LinkConfig { group_key: GROUP_KEY, member, medium: Medium::Broadcast, max_payload_bytes: 200, seed };
    Link::new(config, Instant(0)).unwrap()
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
