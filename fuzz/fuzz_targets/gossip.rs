//! Feeds gossip with anchors, frames, compact events and repair data.

#![no_main]

use std::sync::Arc;

use huddle_fuzz::SAMPLE_GROUP;
use huddle_fuzz::ledger_support::AcceptingVerifier;
use huddle_fuzz::session::{MAX_PAYLOAD_BYTES, STEP, Session, parse_transcript};
use huddle_gossip::{Gossip, GossipConfig};
use huddle_types::{ChannelEstimate, Frontier, Instant, Medium, PeerId, VoterId, codec};

/// Returns the gossip of voter 0 of three, each of which has `ordered_sequence` ordered events.
fn create_gossip(medium: Medium, ordered_sequence: u8, anchors: &[u8]) -> Gossip {
    let config = GossipConfig {
        member: (&SAMPLE_GROUP.ledger.genesis().founder).into(),
        group: *SAMPLE_GROUP.ledger.group(),
        medium,
        max_frame_bytes: MAX_PAYLOAD_BYTES,
        seed: 0,
    };
    let mut rosters = SAMPLE_GROUP.snapshots.iter().map(|snapshot| &snapshot.checkpoint.roster);
    let roster = rosters.find(|roster| roster.voters.len() == 3).unwrap();
    let frontier: Frontier = roster.voters.iter().map(|voter| (voter.id, ordered_sequence.into())).collect();
    let channel = ChannelEstimate {
        bytes_per_s: 125_000.0,
        frame_overhead_bytes: 100.0,
        airtime_share: 0.7,
        is_busy: false,
        beacon: None,
    };
    let mut gossip = Gossip::new(config, Arc::new(AcceptingVerifier), channel, Instant(0));
    gossip.restore(Instant(0), roster, None, &frontier, anchors);
    gossip.set_roster(Instant(0), roster, Some(VoterId(0)));
    gossip
}

fn list_seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for medium in [Medium::Broadcast, Medium::Unicast] {
        let anchors = create_gossip(medium, 0, &[]).export_anchors(&Frontier::default());
        let transcript = &Session::record_formation(medium).transcripts[0];
        let frames = Vec::from_iter(parse_transcript(transcript).filter(|datagram| !datagram.is_packet));
        for chunk in frames.chunks(6) {
            let prefix = codec::encode(&(medium, 0u8, &anchors));
            seeds.push(prefix.into_iter().chain(chunk.iter().flat_map(codec::encode)).collect());
        }
    }
    seeds
}

fn check_input(mut input: &[u8]) {
    let Ok((medium, ordered_sequence, anchors)) = codec::decode_prefix::<(_, _, Vec<u8>)>(&mut input) else { return };
    let (mut gossip, mut now) = (create_gossip(medium, ordered_sequence, &anchors), Instant(0));
    for datagram in parse_transcript(input) {
        now += STEP * datagram.step_count.into();
        gossip.handle_frame(now, PeerId(datagram.source.into()), &datagram.plaintext);
        while gossip.poll_event().is_some() || gossip.poll_frame(now, |_| now).is_some() {}
    }
}

huddle_fuzz::define_target!(list_seeds, check_input);
