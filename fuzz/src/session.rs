//! Records what each member of a forming group receives, as plaintext that a fuzzer can mutate and replay.

use std::sync::Arc;
use std::time::Duration;

use huddle_engine::{Config, Engine, GroupSettings, NewGroup, Request};
use huddle_store::{MemoryDisk, Store};
use huddle_types::{Destination, GroupKey, Instant, Invite, Medium, PeerId, SecretKey, Transmit, codec};
use serde::{Deserialize, Serialize};

use crate::ledger_support::AcceptingVerifier;
use crate::seal::{Cipher, Content};

pub const STEP: Duration = Duration::from_millis(40);
/// Small enough that messages are fragmented.
pub const MAX_PAYLOAD_BYTES: usize = 240;
const MEMBER_COUNT: u8 = 3;
/// The session continues beyond this until all members vote.
const MIN_STEP_COUNT: u8 = 80;

/// A datagram before encryption.
#[derive(Serialize, Deserialize)]
pub struct Datagram {
    /// The number of steps since the previous datagram.
    pub step_count: u8,
    pub source: u8,
    pub is_packet: bool,
    pub plaintext: Vec<u8>,
}

impl Datagram {
    pub fn seal_with_key(&self, group_key: &GroupKey) -> Vec<u8> {
        let content = if self.is_packet { Content::Packet } else { Content::Gossip };
        Cipher::new(group_key).seal_datagram(content, &self.plaintext)
    }
}

/// Returns the datagrams of `transcript`, up to the first malformed one.
pub fn parse_transcript(mut transcript: &[u8]) -> impl Iterator<Item = Datagram> {
    std::iter::from_fn(move || codec::decode_prefix(&mut transcript).ok())
}

/// Starts member `index`, which joins with `invite` or else founds the group.
pub fn start_engine(index: u8, medium: Medium, invite: Option<&Invite>) -> Engine {
    let config = Config {
        secret_key: SecretKey::from_seed([index; 32]),
        medium,
        max_payload_bytes: MAX_PAYLOAD_BYTES,
        seed: [index; 32],
        unix_time_ms: 0,
        verifier: Arc::new(AcceptingVerifier),
    };
    let store = Store::open_memory(&MemoryDisk::new()).unwrap();
    if let Some(invite) = invite {
        return Engine::join(config, store, invite, "", Instant(0)).unwrap();
    }
    let request = Request::Deposit { account: config.secret_key.get_public_key(), amount: 500 };
    let group = NewGroup::new(&config, GroupSettings::default()).unwrap();
    let mut engine = Engine::create(config, store, group, Instant(0)).unwrap();
    engine.submit(Instant(0), "deposit".parse().unwrap(), request).unwrap();
    engine
}

/// Runs the timers of `engine`, and returns what it sends.
pub fn run_step(engine: &mut Engine, now: Instant) -> Vec<Transmit> {
    engine.handle_timeout(now);
    std::iter::from_fn(|| engine.poll_transmit(now)).collect()
}

/// The formation of a group on a lossless medium.
pub struct Session {
    pub medium: Medium,
    pub group_key: GroupKey,
    /// By member. The founder has none.
    pub invites: Vec<Option<Invite>>,
    /// By member: the encoded [`Datagram`]s that it received.
    pub transcripts: Vec<Vec<u8>>,
}

impl Session {
    pub fn record_formation(medium: Medium) -> Self {
        let mut founder = start_engine(0, medium, None);
        let create_invite = |index| (index > 0).then(|| founder.create_invite(Instant(0)).unwrap());
        let invites = Vec::from_iter((0..MEMBER_COUNT).map(create_invite));
        let group_key = invites[1].as_ref().unwrap().group_key;
        let mut engines =
            Vec::from_iter((0..).zip(&invites).map(|(index, invite)| start_engine(index, medium, invite.as_ref())));
        let mut transcripts = vec![Vec::new(); engines.len()];
        let mut last_steps = vec![0; engines.len()];
        let is_formed = |founder: &Engine| founder.get_status(Instant(0)).voter_count == u32::from(MEMBER_COUNT);
        for step in 1..=u8::MAX {
            if step > MIN_STEP_COUNT && is_formed(&engines[0]) {
                break;
            }
            let now = Instant(0) + STEP * step.into();
            let outputs = Vec::from_iter(engines.iter_mut().map(|engine| run_step(engine, now)));
            let transmits =
                (0u8..).zip(&outputs).flat_map(|(source, sent)| sent.iter().map(move |each| (source, each)));
            for (source, Transmit { destination, payload }) in transmits {
                let is_receiver = |&index: &usize| {
                    index != usize::from(source)
                        && [Destination::Broadcast, Destination::Peer(PeerId(index as u64))].contains(destination)
                };
                for index in (0..engines.len()).filter(is_receiver) {
                    engines[index].handle_datagram(now, PeerId(source.into()), payload);
                    let (content, plaintext) = Cipher::new(&group_key).open_datagram(payload).unwrap();
                    let step_count = step - std::mem::replace(&mut last_steps[index], step);
                    let datagram = Datagram { step_count, source, is_packet: content == Content::Packet, plaintext };
                    transcripts[index].extend(codec::encode(&datagram));
                }
            }
        }
        assert!(is_formed(&engines[0]), "the group did not form on {medium:?}");
        Self { medium, group_key, invites, transcripts }
    }
}
