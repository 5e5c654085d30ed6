//! Feeds a whole engine with datagrams that pass decryption and every signature check.

#![no_main]

use std::sync::LazyLock;

use huddle_fuzz::session::{STEP, Session, parse_transcript, run_step, start_engine};
use huddle_types::{Instant, Medium, PeerId};

static SESSIONS: LazyLock<[Session; 2]> =
    LazyLock::new(|| [Medium::Broadcast, Medium::Unicast].map(Session::record_formation));

fn list_seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (session_index, session) in (0..).zip(&*SESSIONS) {
        for (member_index, transcript) in (0..).zip(&session.transcripts) {
            seeds.push([&[session_index, member_index], &transcript[..]].concat());
        }
    }
    seeds
}

fn check_input(input: &[u8]) {
    let &[session_index, member_index, ref transcript @ ..] = input else { return };
    let Some(session) = SESSIONS.get(usize::from(session_index)) else { return };
    let Some(invite) = session.invites.get(usize::from(member_index)) else { return };
    let (mut engine, mut now) = (start_engine(member_index, session.medium, invite.as_ref()), Instant(0));
    for datagram in parse_transcript(transcript) {
        for _ in 0..datagram.step_count {
            now += STEP;
            run_step(&mut engine, now);
        }
        engine.handle_datagram(now, PeerId(datagram.source.into()), &datagram.seal_with_key(&session.group_key));
    }
    run_step(&mut engine, now);
}

huddle_fuzz::define_target!(list_seeds, check_input);
