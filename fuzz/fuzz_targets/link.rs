//! Feeds the link layer with raw datagrams, and with authentic packets of every kind.

#![no_main]

use huddle_fuzz::session::{MAX_PAYLOAD_BYTES, STEP, Session, parse_transcript};
use huddle_link::{Link, LinkConfig, MemberId};
use huddle_types::{GroupKey, Instant, Medium, PeerId, codec};

fn list_seeds() -> Vec<Vec<u8>> {
    let transcript = Session::record_formation(Medium::Broadcast).transcripts.concat();
    let packets = Vec::from_iter(parse_transcript(&transcript).filter(|datagram| datagram.is_packet));
    packets.chunks(8).map(|chunk| chunk.iter().flat_map(codec::encode).collect()).collect()
}

fn check_input(input: &[u8]) {
    let (group_key, member, mut now) = (GroupKey([1; 32]), MemberId([0; 4]), Instant(0));
    let config =
        LinkConfig { group_key, member, medium: Medium::Broadcast, max_payload_bytes: MAX_PAYLOAD_BYTES, seed: 0 };
    let mut link = Link::new(config, now).unwrap();
    link.set_voter_count(3);
    link.handle_datagram(now, PeerId(0), input);
    for datagram in parse_transcript(input) {
        now += STEP * datagram.step_count.into();
        link.handle_datagram(now, PeerId(datagram.source.into()), &datagram.seal_with_key(&group_key));
        link.handle_timeout(now);
        while link.poll_event().is_some() {}
        while let Some(transmit) = link.poll_transmit() {
            assert!(transmit.payload.len() <= MAX_PAYLOAD_BYTES);
        }
        assert!(!link.get_channel_estimate().get_frame_interval(100.0).is_zero());
    }
}

huddle_fuzz::define_target!(list_seeds, check_input);
