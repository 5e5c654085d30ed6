//! The operator's side of the exchange.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU64;
use std::time::Duration;

use huddle_ledger::MAX_FILE_BYTES;
use huddle_types::{BlockList, Challenge, CollectorIdentity, Destination, Hash, Instant, PeerId, Transmit, codec};

use crate::frame::{Body, CHUNK_OVERHEAD_BYTES, Channel, Frame, Hello, Message, SessionId, get_session_id};
use crate::transfer::{CHUNKS_PER_POLL, Reassembly, iter_chunks};
use crate::visit::Visit;
use crate::{Report, Response};

pub(crate) const HELLO_INTERVAL: Duration = Duration::from_secs(1);
/// A device that is silent for this long is out of range. Its session resumes with its next offer.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// A device is collected again this long after its session has ended or was last heard.
const SESSION_LIFETIME: Duration = Duration::from_secs(600);
/// A device that starts no response for this long no longer prolongs the run. It may be hung, or miss each long frame.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the queue on a channel that is slower than its stated bitrate.
const MAX_UNANSWERED_POLLS: usize = 4;
/// The polls ask for at most this fraction of the bitrate, which leaves the rest to payments.
const AIRTIME_FRACTION: f64 = 0.5;
/// Anyone can offer a session.
const MAX_SESSIONS: usize = 4096;

/// A device is known by its session until it has sent its token.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum DeviceId {
    Session(SessionId),
    Token(Hash),
}

struct Session {
    channel: Channel,
    device: DeviceId,
    heard_at: Instant,
    /// When the device first offered this session, or last answered in it. Anyone can replay an offer.
    answered_at: Instant,
    call_started_at: Instant,
    /// `None` once all calls are made.
    visit: Option<Visit>,
    call: u32,
    encoded_request: Vec<u8>,
    response: Reassembly,
    /// That of this session's last poll.
    sequence: u32,
    /// The last poll whose answer was served, so that a replayed one costs no airtime.
    served_sequence: u32,
}

impl Session {
    fn is_active(&self, now: Instant) -> bool {
        self.visit.is_some() && now < self.heard_at + SILENCE_TIMEOUT
    }
}

/// Fetches the statements of all staff devices in range, after delivering the blocks that they lack.
///
/// Call [`Self::handle_timeout`] at [`Self::get_deadline`], pass each frame to [`Self::handle_frame`], and send what they return.
pub struct Collector {
    identity: CollectorIdentity,
    hello: Hello,
    blocks: BlockList,
    challenge: Challenge,
    poll_interval: Duration,
    sessions: BTreeMap<SessionId, Session>,
    /// The session, sequence and time of each.
    unanswered_polls: VecDeque<(SessionId, u32, Instant)>,
    sequence: u32,
    /// The devices that have offered a session, and whose last statement has not arrived in any.
    unfinished_devices: BTreeSet<DeviceId>,
    finished_devices: BTreeSet<DeviceId>,
    /// The session of the last [`Report::Statement`], until its next request may have been sent.
    reporting_session: Option<SessionId>,
    next_hello_time: Instant,
    next_poll_time: Instant,
}

impl Collector {
    /// Returns `None` unless a frame of `max_payload_bytes` holds the grant. `nonce` must differ between runs.
    pub fn new(
        identity: CollectorIdentity,
        (blocks, challenge): (BlockList, Challenge),
        nonce: [u8; 8],
        (max_payload_bytes, bitrate_bps): (usize, NonZeroU64),
    ) -> Option<Self> {
        let chunk_bytes = max_payload_bytes.checked_sub(CHUNK_OVERHEAD_BYTES)?.try_into().unwrap_or(u16::MAX);
        let hello = Hello { grant: identity.grant.clone(), nonce, chunk_bytes };
        let hello_bytes = Frame::Hello(hello.clone()).to_transmit(Destination::Broadcast).payload.len();
        let poll_bits = (CHUNKS_PER_POLL * max_payload_bytes * 8) as f64;
        (hello_bytes <= max_payload_bytes).then(|| Self {
            identity,
            hello,
            blocks,
            challenge,
            poll_interval: Duration::from_secs_f64(poll_bits / AIRTIME_FRACTION / bitrate_bps.get() as f64),
            sessions: BTreeMap::new(),
            unanswered_polls: VecDeque::new(),
            sequence: 0,
            unfinished_devices: BTreeSet::new(),
            finished_devices: BTreeSet::new(),
            reporting_session: None,
            next_hello_time: Instant::default(),
            next_poll_time: Instant::default(),
        })
    }

    /// Returns when to call [`Self::handle_timeout`].
    pub fn get_deadline(&self) -> Instant {
        self.next_poll_time.min(self.next_hello_time)
    }

    /// Returns the number of unfinished devices that are answering.
    pub fn count_active_devices(&self, now: Instant) -> usize {
        let is_answering = |session: &&Session| now < session.answered_at + SILENCE_TIMEOUT;
        self.sessions
            .values()
            .filter(is_answering)
            .filter(|each| self.unfinished_devices.contains(&each.device))
            .count()
    }

    /// Returns the number of devices, in range or not, that have statements left to fetch.
    pub fn count_unfinished_devices(&self) -> usize {
        self.unfinished_devices.len()
    }

    /// Returns the hello and the poll that are due.
    pub fn handle_timeout(&mut self, now: Instant) -> Vec<Transmit> {
        let mut transmits = Vec::new();
        self.reporting_session = None;
        if now >= self.next_hello_time {
            self.next_hello_time = now + HELLO_INTERVAL;
            self.sessions.retain(|_, session| now < session.heard_at + SESSION_LIFETIME);
            transmits.push(Frame::Hello(self.hello.clone()).to_transmit(Destination::Broadcast));
        }
        if now >= self.next_poll_time {
            self.next_poll_time = now + self.poll_interval;
            transmits.extend(self.poll_next_session(now));
        }
        transmits
    }

    /// The sessions take turns, so that no device can starve another.
    fn poll_next_session(&mut self, now: Instant) -> Option<Transmit> {
        self.unanswered_polls.retain(|&(.., time)| now < time + POLL_TIMEOUT);
        let has_capacity = self.unanswered_polls.len() < MAX_UNANSWERED_POLLS;
        let sessions = self.sessions.values_mut().filter(|session| has_capacity && session.is_active(now));
        let session = sessions.min_by_key(|session| session.sequence)?;
        self.sequence += 1;
        session.sequence = self.sequence;
        self.unanswered_polls.push_back((session.channel.id, self.sequence, now));
        let body = Body::Poll(session.response.select_indices());
        Some(session.channel.seal_message(&Message { call: session.call, sequence: self.sequence, body }))
    }

    /// Has the device told that the [`Report::Statement`] which [`Self::handle_frame`] has just returned is saved, so that its
    /// staff may delete that stall. It has no effect after a further `handle_*` call.
    pub fn confirm_statement(&mut self) {
        if let Some(session) = self.reporting_session.take().and_then(|id| self.sessions.get_mut(&id))
            && let Some(visit) = &mut session.visit
        {
            visit.confirm_statement();
            session.encoded_request = codec::encode(&visit.request);
        }
    }

    /// Handles a frame from `source`.
    pub fn handle_frame(&mut self, now: Instant, source: PeerId, payload: &[u8]) -> (Vec<Transmit>, Option<Report>) {
        self.reporting_session = None;
        match Frame::decode(payload) {
            Some(Frame::Offer { nonce, ephemeral_key }) if nonce == self.hello.nonce => {
                let (id, destination) = (get_session_id(&ephemeral_key), Destination::Peer(source));
                if let Some(session) = self.sessions.get_mut(&id) {
                    if session.visit.is_some() && !session.is_active(now) {
                        (session.heard_at, session.channel.destination) = (now, destination);
                    }
                } else if self.sessions.len() < MAX_SESSIONS
                    && let Some(channel) = Channel::derive(
                        (self.identity.seed.0, &ephemeral_key),
                        (&self.hello, &ephemeral_key),
                        destination,
                    )
                {
                    let visit = Visit::new();
                    // A server may remember an earlier session with this id, so no call number repeats.
                    self.sequence += 1;
                    let session = Session {
                        channel,
                        device: DeviceId::Session(id),
                        heard_at: now,
                        answered_at: now,
                        call_started_at: now,
                        encoded_request: codec::encode(&visit.request),
                        visit: Some(visit),
                        call: self.sequence,
                        response: Reassembly::default(),
                        sequence: 0,
                        served_sequence: 0,
                    };
                    if !self.finished_devices.contains(&session.device) {
                        self.unfinished_devices.insert(session.device);
                    }
                    self.sessions.insert(id, session);
                }
                Default::default()
            }
            Some(Frame::Sealed { session, ciphertext }) => {
                self.handle_sealed(now, session, &ciphertext).unwrap_or_default()
            }
            _ => Default::default(),
        }
    }

    fn handle_sealed(
        &mut self,
        now: Instant,
        id: SessionId,
        ciphertext: &[u8],
    ) -> Option<(Vec<Transmit>, Option<Report>)> {
        let (session, chunk_bytes) = (self.sessions.get_mut(&id)?, self.hello.chunk_bytes.into());
        let Message { call, sequence, body } = session.channel.unseal_message(ciphertext)?;
        // An earlier poll that is still unanswered was lost.
        self.unanswered_polls.retain(|&(each_id, each_sequence, _)| each_id != id || each_sequence > sequence);
        let visit = session.visit.as_mut().filter(|_| call == session.call)?;
        session.heard_at = now;
        if matches!(body, Body::Chunk { .. }) || now < session.call_started_at + RESPONSE_TIMEOUT {
            session.answered_at = now;
        }
        match body {
            Body::Poll(indices) if sequence > session.served_sequence && sequence <= session.sequence => {
                session.served_sequence = sequence;
                let chunks = iter_chunks(&session.encoded_request, chunk_bytes, &indices);
                Some((
                    chunks.map(|body| session.channel.seal_message(&Message { call, sequence, body })).collect(),
                    None,
                ))
            }
            Body::Chunk { length, index, bytes } if u64::from(length) <= MAX_FILE_BYTES => {
                let content = session.response.insert_chunk((length, index, bytes), chunk_bytes)?;
                if visit.is_finishing() {
                    session.visit = None;
                    return None;
                }
                let response = Response::decode_compressed(&content)
                    .unwrap_or_else(|| Response::Failure("its response is unknown or too large".to_owned()));
                let report = visit.handle_response(response, &self.blocks, self.challenge);
                self.reporting_session = matches!(report, Some(Report::Statement { .. })).then_some(id);
                self.unfinished_devices.remove(&session.device);
                session.device = visit.device_token.map_or(session.device, DeviceId::Token);
                if visit.is_finishing() {
                    self.finished_devices.extend([session.device, DeviceId::Session(id)]);
                } else if !self.finished_devices.contains(&session.device) {
                    self.unfinished_devices.insert(session.device);
                }
                session.call_started_at = now;
                self.sequence += 1;
                (session.call, session.encoded_request) = (self.sequence, codec::encode(&visit.request));
                Some((Vec::new(), report))
            }
            _ => None,
        }
    }
}
