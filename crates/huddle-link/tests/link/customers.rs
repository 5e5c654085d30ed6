//! Frames between a stall's link and a customer without the group key.

use huddle_link::{CustomerInput, CustomerLink, Link, LinkConfig, LinkEvent, MIN_PAYLOAD_BYTES, MemberId};
use huddle_types::{Destination, GroupId, GroupKey, Instant, Medium, PeerId};

const GROUP: GroupId = GroupId([1; 32]);
const NOW: Instant = Instant(0);
const PEER: PeerId = PeerId(7);

fn create_stall_link(medium: Medium, max_payload_bytes: usize) -> Link {
    let config =
        LinkConfig { group_key: GroupKey([2; 32]), member: MemberId([3; 4]), medium, max_payload_bytes, seed: 4 };
    let mut link = Link::new(config, NOW).unwrap();
    link.enable_customer_frames(&GROUP);
    link
}

#[test]
fn frames_of_any_length_pass_both_ways_and_make_no_member() {
    for (medium, max_payload_bytes) in [(Medium::Broadcast, 1400), (Medium::Unicast, MIN_PAYLOAD_BYTES)] {
        for length in [1, 119, 120, 600, 5000] {
            let frame = Vec::from_iter((0..length).map(|index| index as u8));
            let mut stall = create_stall_link(medium, max_payload_bytes);
            let mut customer = CustomerLink::new(&GROUP, max_payload_bytes, 0).unwrap();
            for datagram in customer.seal_frame(&frame, 0.8).unwrap() {
                assert!(datagram.len() <= max_payload_bytes && stall.handle_datagram(NOW, PEER, &datagram));
            }
            assert_eq!(stall.poll_event(), Some(LinkEvent::Customer { peer: PEER, frame: frame.clone() }));
            assert_eq!((stall.poll_event(), stall.count_members()), (None, 1));

            stall.send_customer_frame(NOW, Destination::Peer(PEER), &frame).unwrap();
            let transmits = std::iter::from_fn(|| stall.poll_transmit());
            let inputs = transmits.map(|transmit| customer.handle_datagram(NOW, PEER, &transmit.payload));
            let frames = Vec::from_iter(inputs.filter(|input| *input != CustomerInput::Incomplete));
            assert_eq!(frames, [CustomerInput::Frame(frame)]);
        }
    }
}

#[test]
fn frame_for_another_stall_is_foreign() {
    let mut stall = create_stall_link(Medium::Broadcast, 1400);
    let datagrams = CustomerLink::new(&GroupId([9; 32]), 1400, 0).unwrap().seal_frame(b"hello", 1.0).unwrap();
    assert!(!stall.handle_datagram(NOW, PEER, &datagrams[0]));
    assert_eq!(stall.poll_event(), None);
}
