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

#[test]
fn forged_reports_have_a_bounded_effect_that_ends_with_their_senders_traffic() {
    for (overhead_root, sender_count) in [(0, 1), (10, 1), (40, 1), (255, 1), (40, 20)] {
        let mut link = create_link(1);
        // `Header::Gossip` with a report of six samples and the longest byte time.
        let datagram = link.cipher.seal_datagram(Content::Packet, &[0, 0, 1, 0, 0, 0, 0, 6, 255, 255, overhead_root]);
        (0..sender_count).for_each(|peer| assert!(link.handle_datagram(Instant(0), PeerId(peer), &datagram)));
        let now = Instant(0) + Duration::from_secs(1);
        link.send_gossip(now, TrafficClass::Turn, Destination::Broadcast, &[0; 120]).unwrap();
        assert!(link.get_grant_time(TrafficClass::Turn) < now + Duration::from_millis(50));
        link.handle_timeout(now + Duration::from_secs(5));
        assert_eq!(link.get_channel_estimate().bytes_per_s, create_link(1).get_channel_estimate().bytes_per_s);
    }
}
