//! A staff device's side of the exchange.

use std::time::Duration;

use huddle_types::{Destination, ExchangeKey, Hash, Instant, PeerId, PublicKey, Transmit, Verifier, codec};

use crate::collector::HELLO_INTERVAL;
use crate::frame::{Body, CHUNK_OVERHEAD_BYTES, Channel, Frame, Hello, Message, SessionId, derive_exchange_key};
use crate::transfer::{Reassembly, iter_chunks};
use crate::{Request, Response};

/// How many polled sessions an offer keeps.
const MAX_SESSIONS: usize = 4;
/// A separate limit, so that the sessions of earlier runs displace no offer.
const MAX_UNPOLLED_SESSIONS: usize = 8;
/// Anyone can replay a hello, so these bound the offers and the signature checks. The interval applies to each source, so
/// that one station cannot use up a collector's offers.
const MIN_OFFER_INTERVAL: Duration = Duration::from_millis(200);
const MAX_OFFERS_PER_INTERVAL: usize = 8;
const MAX_REQUEST_BYTES: u32 = 1 << 20;

/// Identifies a [`Call`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CallId(SessionId, u32);

impl CallId {
    /// Returns whether both calls belong to one visit of one collector.
    pub fn has_same_session(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

/// A request that the device must answer with [`Server::complete_call`].
pub struct Call {
    /// The argument of that call.
    pub id: CallId,
    /// The key that granted the collector's.
    pub issuer: PublicKey,
    /// What the collector asks.
    pub request: Request,
}

enum CallState {
    Receiving(Reassembly),
    Running,
    Complete(Vec<u8>),
}

struct Session {
    hello: Hello,
    ephemeral_key: ExchangeKey,
    channel: Channel,
    /// When the collector last polled. `None` until it has proven its key.
    polled_at: Option<Instant>,
    /// That of the last poll. A replayed poll gets no answer.
    sequence: u32,
    call: u32,
    state: CallState,
}

/// Answers collectors. Pass it each frame, and send the transmits that it returns.
pub struct Server {
    /// Replaced by its hash for each session.
    seed: Hash,
    max_payload_bytes: usize,
    sessions: Vec<Session>,
    /// The source and the time of each hello that was answered or checked within [`MIN_OFFER_INTERVAL`].
    recent_offers: Vec<(PeerId, Instant)>,
}

impl Server {
    /// `seed` must come from a cryptographic random number generator.
    pub fn new(seed: [u8; 32], max_payload_bytes: usize) -> Self {
        Self { seed: Hash(seed), max_payload_bytes, sessions: Vec::new(), recent_offers: Vec::new() }
    }

    /// Handles a frame from `source`. `is_own_issuer` tells whether this device is staff of a stall with that issuer.
    pub fn handle_frame(
        &mut self,
        now: Instant,
        (source, payload): (PeerId, &[u8]),
        is_own_issuer: impl FnOnce(&PublicKey) -> bool,
        verifier: &dyn Verifier,
    ) -> (Vec<Transmit>, Option<Call>) {
        match Frame::decode(payload) {
            Some(Frame::Hello(hello)) if self.may_offer(now, source) && is_own_issuer(&hello.grant.issuer) => {
                (Vec::from_iter(self.offer_session(now, source, hello, verifier)), None)
            }
            Some(Frame::Sealed { session, ciphertext }) => (self.sessions.iter_mut())
                .find(|each| each.channel.id == session)
                .and_then(|session| session.handle_message(now, source, session.channel.unseal_message(&ciphertext)?))
                .unwrap_or_default(),
            _ => Default::default(),
        }
    }

    fn may_offer(&mut self, now: Instant, source: PeerId) -> bool {
        self.recent_offers.retain(|&(_, time)| now < time + MIN_OFFER_INTERVAL);
        self.recent_offers.len() < MAX_OFFERS_PER_INTERVAL && self.recent_offers.iter().all(|&(each, _)| each != source)
    }

    fn offer_session(
        &mut self,
        now: Instant,
        source: PeerId,
        hello: Hello,
        verifier: &dyn Verifier,
    ) -> Option<Transmit> {
        let (nonce, destination) = (hello.nonce, Destination::Peer(source));
        let known = self.sessions.iter().find(|session| session.hello == hello);
        if known.and_then(|session| session.polled_at).is_some_and(|time| now < time + HELLO_INTERVAL) {
            return None;
        }
        self.recent_offers.push((source, now));
        if let Some(&Session { ephemeral_key, .. }) = known {
            return Some(Frame::Offer { nonce, ephemeral_key }.to_transmit(destination));
        }
        let max_chunk_bytes = self.max_payload_bytes.saturating_sub(CHUNK_OVERHEAD_BYTES);
        if !(1..=max_chunk_bytes).contains(&hello.chunk_bytes.into()) || !hello.grant.verify(verifier) {
            return None;
        }
        let secret = Hash::compute("huddle/collection-secret", &self.seed).0;
        self.seed = Hash::compute("huddle/collection-seed", &self.seed);
        let ephemeral_key = derive_exchange_key(secret);
        let channel = Channel::derive((secret, &hello.grant.key), (&hello, &ephemeral_key), destination)?;
        // The sort is stable, so the unpolled sessions come first, in the order of their offers.
        self.sessions.sort_by_key(|session| session.polled_at);
        let unpolled_count = self.sessions.partition_point(|session| session.polled_at.is_none());
        self.sessions.drain(unpolled_count..unpolled_count.max(self.sessions.len().saturating_sub(MAX_SESSIONS)));
        self.sessions.drain(..(unpolled_count + 1).saturating_sub(MAX_UNPOLLED_SESSIONS));
        let state = CallState::Running;
        self.sessions.push(Session { hello, ephemeral_key, channel, polled_at: None, sequence: 0, call: 0, state });
        Some(Frame::Offer { nonce, ephemeral_key }.to_transmit(destination))
    }

    /// Returns the argument of [`Self::complete_call`]. It takes time in proportion to `response`, and needs no server.
    pub fn encode_response(response: &Response) -> Vec<u8> {
        response.encode_compressed()
    }

    /// Keeps `encoded_response` for the collector's next polls.
    pub fn complete_call(&mut self, id: CallId, encoded_response: Vec<u8>) {
        if let Some(session) = self.sessions.iter_mut().find(|each| CallId(each.channel.id, each.call) == id) {
            session.state = CallState::Complete(encoded_response);
        }
    }
}

impl Session {
    fn handle_message(
        &mut self,
        now: Instant,
        source: PeerId,
        message: Message,
    ) -> Option<(Vec<Transmit>, Option<Call>)> {
        let (Message { call, sequence, body }, chunk_bytes) = (message, self.hello.chunk_bytes.into());
        match body {
            Body::Poll(indices) if sequence > self.sequence => {
                (self.sequence, self.polled_at, self.channel.destination) =
                    (sequence, Some(now), Destination::Peer(source));
                if call != self.call {
                    (self.call, self.state) = (call, CallState::Receiving(Reassembly::default()));
                }
                let bodies = match &mut self.state {
                    CallState::Receiving(request) => vec![Body::Poll(request.select_indices())],
                    CallState::Running => vec![Body::Poll(Vec::new())],
                    CallState::Complete(response) => iter_chunks(response, chunk_bytes, &indices).collect(),
                };
                let seal_body = |body| self.channel.seal_message(&Message { call, sequence, body });
                Some((bodies.into_iter().map(seal_body).collect(), None))
            }
            Body::Chunk { length, index, bytes } if call == self.call && length <= MAX_REQUEST_BYTES => {
                let CallState::Receiving(request) = &mut self.state else { return None };
                let Ok(request) = codec::decode(&request.insert_chunk((length, index, bytes), chunk_bytes)?) else {
                    let response =
                        Response::Failure("the request is unknown; update Huddle on the stall's device".to_owned());
                    self.state = CallState::Complete(response.encode_compressed());
                    return None;
                };
                self.state = CallState::Running;
                Some((
                    Vec::new(),
                    Some(Call { id: CallId(self.channel.id, call), issuer: self.hello.grant.issuer, request }),
                ))
            }
            _ => None,
        }
    }
}
