//! Repeats one request for as long as its owner needs, and turns the symbols that answer it into pieces.
//!
//! Offers, source addresses and unsigned symbols only choose a server and delay a request by a bounded time. When they
//! lead to no verified progress, the requests go to random servers and become strict.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use huddle_link::blob::{BlobReceiver, BlobTag, Reception, Symbol, Topic};
use huddle_link::{MemberId, Priority, Sender};
use huddle_types::{Height, Instant, Medium, PeerId, PublicKey};
use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::context::Shared;
use crate::server::STREAM_BYTES;
use crate::wire::{Offer, Piece, Request, Responders, Slot, Subject};
use crate::{Context, Message};

/// The longest interval between requests.
const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(16);
/// The longest that overheard traffic, which may be forged, delays a request.
const MAX_POSTPONEMENT: Duration = Duration::from_secs(2);
/// The interval, in round trips, between requests to a server that has answered but sends nothing yet.
const POLL_ROUND_TRIPS: u32 = 5;
/// An attempt fails after this many round trips without verified progress. Symbols extend it up to the second.
const ATTEMPT_ROUND_TRIPS: (u32, u32) = (14, 28);
/// A first request selects this many ranks, and each unanswered one multiplies the number by as much.
pub(crate) const RESPONDER_COUNT: u8 = 3;
/// After a failure, a client draws other responders whenever this many requests have brought no new symbol.
const MAX_IDLE_COUNT: u32 = 2;
/// Requests are strict from this many failed attempts on.
const STRICT_FAILURE_COUNT: u32 = 2;
/// Spare symbols come this many times more slowly than urgent ones.
const SPARE_SLOWDOWN: u32 = 3;
/// Each this many syncing neighbors add the interval once more, so that together they send few requests.
const NEIGHBORS_PER_INTERVAL: f64 = 6.0;
/// A stream with up to this many symbols left ends before a request could change it.
const IN_FLIGHT_COUNT: u8 = 2;
/// The limit on each list of tags, keys and peers.
const MAX_REMEMBERED_COUNT: usize = 64;
/// A server this many blocks below another is not behind it.
pub(crate) const HEIGHT_TOLERANCE: Height = 2;

/// Where a piece came from.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Source {
    /// The unauthenticated address of its last symbol.
    pub peer: PeerId,
    /// The key that signed all its symbols.
    pub signer: Option<PublicKey>,
}

#[derive(Clone, Copy)]
struct Server {
    sender: Sender,
    height: Height,
    rank: u8,
}

pub(crate) struct Exchange {
    slot: Slot,
    /// `None` while there is nothing to request.
    topic: Option<Topic>,
    priority: Priority,
    receiver: BlobReceiver,
    completed_tags: VecDeque<BlobTag>,
    /// The member that the requests name.
    server: Option<Server>,
    /// Replaces `server` after a failure.
    drawn_responders: Option<Responders>,
    request_time: Instant,
    sent_at: Instant,
    /// How many requests in a row had no offer and no symbol.
    pub(super) unanswered_count: u32,
    /// The address of the last new symbol, and how many requests have followed it.
    source_peer: Option<PeerId>,
    idle_count: u32,
    failure_count: u32,
    /// The present interval between polls, in round trips.
    poll_count: u32,
    /// Whether an attempt has ended, so that the first ranks have had their turn.
    is_rotating: bool,
    /// When the attempt fails, and the limit to which symbols extend that.
    deadline: Option<(Instant, Instant)>,
    /// The time of the last symbol, the mean interval before it, and how many more it announced.
    stream: Option<(Instant, Duration, u8)>,
    offered_keys: VecDeque<PublicKey>,
    /// The sources of wrong pieces. Their pieces count only where they verify by themselves.
    suspects: BTreeSet<Source>,
}

pub(super) fn push_bounded<T>(list: &mut VecDeque<T>, value: T) {
    if list.len() == MAX_REMEMBERED_COUNT {
        list.pop_front();
    }
    list.push_back(value);
}

impl Exchange {
    pub(super) fn new(slot: Slot) -> Self {
        Self {
            slot,
            topic: None,
            priority: Priority::Urgent,
            receiver: BlobReceiver::default(),
            completed_tags: VecDeque::new(),
            server: None,
            drawn_responders: None,
            request_time: Instant::default(),
            sent_at: Instant::default(),
            unanswered_count: 0,
            source_peer: None,
            idle_count: 0,
            failure_count: 0,
            poll_count: 0,
            is_rotating: false,
            deadline: None,
            stream: None,
            offered_keys: VecDeque::new(),
            suspects: BTreeSet::new(),
        }
    }

    /// Starts to request `subject`, whose first request is due at once.
    pub(super) fn start(&mut self, now: Instant, subject: &Subject) {
        let (failure_count, suspects) = (self.failure_count, std::mem::take(&mut self.suspects));
        let (topic, priority) = (Some(subject.get_topic()), subject.get_priority());
        // The member that held the last page probably holds the next.
        let server = self.server.filter(|_| self.slot != Slot::Sync && self.sent_at + MAX_REQUEST_INTERVAL > now);
        *self = Self {
            topic,
            priority,
            request_time: now,
            sent_at: now,
            failure_count,
            suspects,
            server,
            ..Self::new(self.slot)
        };
    }

    /// Stops requesting, and withdraws the request if its server would otherwise go on for long.
    pub(super) fn stop(&mut self, shared: &mut Shared) {
        // While others sync, the offer that names the server is often lost.
        let is_shared = shared.is_broadcast() && shared.count_syncing_neighbors(self.sent_at) > 0;
        let member = self.server.map(|server| server.sender.member);
        let is_streaming = match self.stream {
            Some((.., remaining_count)) => remaining_count > 2 * IN_FLIGHT_COUNT && (is_shared || member.is_some()),
            None => member.is_some(),
        };
        if self.topic.take().is_some() && is_streaming {
            let (slot, responders) = (self.slot, Responders::Ranks { offset: 0, count: 0 });
            let request = Request {
                slot,
                serial: 0,
                round_trip_ms: 0,
                responders,
                subject: None,
                held_counts: Vec::new(),
                authenticator: None,
            };
            shared.send_message(member, Message::Request(Box::new(request)));
        }
        self.receiver = BlobReceiver::default();
    }

    pub(super) fn is_active(&self) -> bool {
        self.topic.is_some()
    }

    pub(super) fn has_failed(&self) -> bool {
        self.failure_count > 0
    }

    pub(super) fn is_strict(&self) -> bool {
        self.failure_count >= STRICT_FAILURE_COUNT
    }

    /// Returns whether a server has answered with data in this attempt.
    pub(super) fn has_server(&self) -> bool {
        self.deadline.is_some()
    }

    /// Lets the blob `tag` be received again.
    pub(super) fn forget_blob(&mut self, tag: BlobTag) {
        self.completed_tags.retain(|other| *other != tag);
    }

    pub(super) fn has_partial_blobs(&self) -> bool {
        !self.receiver.list_partials(self.is_strict()).is_empty()
    }

    /// Returns whether to use a piece of `source` that cannot be verified at once. A suspect's serves if no other comes.
    pub(super) fn is_usable_source(&self, source: Source) -> bool {
        !self.is_avoided(source) || self.unanswered_count > 2 && (source.signer.is_some() || !self.is_strict())
    }

    fn is_avoided(&self, source: Source) -> bool {
        match self.is_strict() {
            true => source.signer.is_none() || self.suspects.iter().any(|suspect| suspect.signer == source.signer),
            false => self.suspects.iter().any(|suspect| suspect.peer == source.peer),
        }
    }

    fn get_round_trip(&self, context: &Context) -> Duration {
        context.round_trip * if self.priority == Priority::Spare { SPARE_SLOWDOWN } else { 1 }
    }

    /// Lengthens `interval` at random, and for the neighbors that request at the same time.
    fn spread_interval(&self, context: &Context, shared: &mut Shared, interval: Duration) -> Duration {
        // On a shared unicast channel, the other members' requests take airtime but are not overheard.
        let is_hidden = shared.medium == Medium::SharedUnicast;
        let hidden_count = context.ledger.filter(|_| is_hidden).map_or(0, |ledger| ledger.roster().voters.len());
        let contention_factor =
            (shared.count_syncing_neighbors(context.now) + hidden_count) as f64 / NEIGHBORS_PER_INTERVAL;
        interval.mul_f64(1.0 + (0.5 + contention_factor) * shared.rng.random::<f64>()).min(MAX_REQUEST_INTERVAL)
    }

    /// Sends no request before `time`, unless the last one is too old by then.
    pub(super) fn postpone_request(&mut self, time: Instant) {
        self.request_time = self.request_time.max(time.min(self.sent_at + MAX_POSTPONEMENT));
    }

    /// Sends the next request no sooner than one that polls a server, because a neighbor's request serves as well.
    pub(super) fn skip_request(&mut self, context: &Context, shared: &mut Shared) {
        let interval = self.spread_interval(context, shared, self.get_round_trip(context) * POLL_ROUND_TRIPS);
        self.postpone_request(context.now + interval);
    }

    /// Sends the next request as soon as the last one can have had its effect.
    pub(super) fn advance_request(&mut self, context: &Context, shared: &mut Shared) {
        let delay = self.spread_interval(context, shared, context.round_trip) - context.round_trip;
        let earliest = if shared.is_broadcast() { self.sent_at + context.round_trip } else { self.sent_at };
        self.request_time = self.request_time.min(earliest.max(context.now + delay / 2));
    }

    pub fn handle_frame(&mut self, now: Instant) {
        if self.unanswered_count > 1 {
            self.request_time = self.request_time.min(now.max(self.sent_at + MAX_REQUEST_INTERVAL / 8));
        }
    }

    /// Starts the attempt's timeout again, because a piece has verified.
    pub(super) fn record_progress(&mut self, context: &Context) {
        let round_trip = self.get_round_trip(context) * (1 + self.failure_count.min(2 * STRICT_FAILURE_COUNT));
        let (timeout, limit) = (round_trip * ATTEMPT_ROUND_TRIPS.0, round_trip * ATTEMPT_ROUND_TRIPS.1);
        self.deadline = Some((context.now + timeout, context.now + limit));
    }

    /// Like [`Self::record_progress`], but within the attempt's limit, because a forker can sign any number of events.
    pub(super) fn record_event(&mut self, context: &Context) {
        let limit = self.deadline.map(|(_, limit)| limit);
        self.record_progress(context);
        self.deadline = self.deadline.map(|new| limit.map_or(new, |limit| (new.0.min(limit), limit)));
    }

    /// Returns to unsigned requests, because the last ones have served their purpose.
    pub(super) fn record_success(&mut self) {
        self.failure_count = 0;
    }

    /// Ends the attempt, so that the next request selects another server.
    pub(super) fn end_attempt(&mut self) {
        (self.server, self.drawn_responders, self.deadline, self.stream, self.source_peer) = Default::default();
        self.is_rotating = true;
        // Consensus may accept an event now that it has refused.
        self.completed_tags.clear();
    }

    /// Ends the attempt as failed. If the failure `is_conclusive`, the next one is strict.
    pub(super) fn fail_attempt(&mut self, now: Instant, is_conclusive: bool) {
        tracing::debug!(slot = ?self.slot, failure_count = self.failure_count, is_conclusive, "an attempt failed");
        self.end_attempt();
        self.failure_count = (self.failure_count + 1).max(if is_conclusive { STRICT_FAILURE_COUNT } else { 0 });
        self.request_time = self.request_time.min(now.max(self.sent_at + MAX_REQUEST_INTERVAL / 64));
        // Honest members can become suspects too, and may be the only ones in range.
        if self.failure_count.is_multiple_of(4 * STRICT_FAILURE_COUNT) {
            self.suspects.clear();
        }
    }

    pub(super) fn require_strict_request(&mut self) {
        self.failure_count = self.failure_count.max(STRICT_FAILURE_COUNT);
    }

    /// Records that `source` sent a wrong piece.
    pub(super) fn blame_source(&mut self, shared: &mut Shared, source: Source) {
        tracing::debug!(slot = ?self.slot, ?source, "rejected a piece");
        shared.statistics.rejected_count += 1;
        self.avoid_source(source);
    }

    /// Makes the next requests prefer other servers than `source`.
    pub(super) fn avoid_source(&mut self, source: Source) {
        if self.suspects.len() == MAX_REMEMBERED_COUNT {
            self.suspects.clear();
        }
        self.suspects.insert(source);
        if self.server.is_none_or(|server| server.sender.peer == source.peer) {
            (self.server, self.failure_count) = (None, self.failure_count.max(1));
        }
    }

    /// Like [`Self::blame_source`], and asks again unless another server is sending.
    pub(super) fn reject_answer(&mut self, now: Instant, shared: &mut Shared, source: Source) {
        let is_new_suspect = !self.is_avoided(source);
        self.blame_source(shared, source);
        self.completed_tags.clear();
        if is_new_suspect && self.server.is_none() {
            self.fail_attempt(now, false);
        }
    }

    pub(super) fn is_served_by_other(&self, sender: Sender) -> bool {
        self.server.is_some_and(|server| server.sender != sender)
    }

    /// Returns whether `offer` concerns this exchange.
    pub(super) fn handle_offer(
        &mut self,
        context: &Context,
        shared: &mut Shared,
        sender: Sender,
        offer: &Offer,
    ) -> bool {
        if self.topic != Some(offer.topic) {
            return false;
        }
        offer.key.into_iter().for_each(|key| push_bounded(&mut self.offered_keys, key));
        let Some(serial) = offer.find_serial(MemberId::from(&shared.key)) else { return true };
        if offer.rank == 0 {
            shared.round_trip.record_answer(context.now, serial);
        }
        if self.is_avoided(Source { peer: sender.peer, signer: offer.key }) {
            return self.is_usable_source(Source { peer: sender.peer, signer: offer.key });
        }
        let is_better = self.server.is_none_or(|server| {
            let is_level = server.height.abs_diff(offer.height) <= HEIGHT_TOLERANCE;
            let is_preferred = if is_level { offer.rank < server.rank } else { offer.height > server.height };
            let is_sending = |sender: Sender| self.source_peer == Some(sender.peer);
            server.sender == sender
                || !is_sending(server.sender) && (is_sending(sender) || is_preferred && !self.is_strict())
        });
        let was_unanswered = is_better && std::mem::take(&mut self.unanswered_count) > 0;
        if offer.has_data && is_better {
            self.server = Some(Server { sender, height: offer.height, rank: offer.rank });
        }
        if offer.has_data && self.deadline.is_none() {
            self.record_progress(context);
        }
        // A higher rank may have to be named before it sends symbols, and naming one stops the others.
        if offer.has_data && offer.rank > 0 && self.failure_count == 0 {
            self.advance_request(context, shared);
        } else if was_unanswered && self.stream.is_none() {
            // The symbols may all be lost, or the server may wait for a checkpoint.
            self.poll_count = (self.poll_count + 2).min(POLL_ROUND_TRIPS);
            self.request_time =
                context.now + self.spread_interval(context, shared, self.get_round_trip(context) * self.poll_count);
        }
        true
    }

    fn find_signer(&self, context: &Context, shared: &Shared, symbol: &Symbol) -> Option<PublicKey> {
        let member = symbol.get_claimed_signer()?;
        let voter_keys = context.ledger.into_iter().flat_map(|ledger| &ledger.roster().voters).map(|voter| voter.key);
        let key =
            voter_keys.chain(self.offered_keys.iter().rev().copied()).find(|key| MemberId::from(key) == member)?;
        symbol.verify(&key, &*shared.verifier).then_some(key)
    }

    /// Returns the pieces that `symbol` completes.
    pub(super) fn handle_symbol(
        &mut self,
        context: &Context,
        shared: &mut Shared,
        peer: PeerId,
        symbol: &Symbol,
    ) -> Vec<(BlobTag, Piece, Source)> {
        let (now, tag, remaining_count) = (context.now, symbol.get_tag(), symbol.header.remaining_count);
        if self.topic != Some(symbol.header.topic) {
            return Vec::new();
        }
        let source = Source { peer, signer: self.find_signer(context, shared, symbol) };
        let is_new = !self.completed_tags.contains(&tag);
        let reception = is_new.then(|| self.receiver.insert_symbol(symbol.clone(), source.signer));
        if !self.is_avoided(source) {
            if is_new && !matches!(reception, Some(Reception::Corrupt)) {
                (self.source_peer, self.idle_count) = (Some(peer), 0);
            }
            let is_alone = self.slot != Slot::Sync || shared.count_syncing_neighbors(now) == 0;
            // The short answers to other members can follow each other for ever.
            let is_recent = now - self.sent_at < context.round_trip * POLL_ROUND_TRIPS;
            if is_alone || is_recent || !shared.is_broadcast() || symbol.header.blob_bytes as usize >= STREAM_BYTES {
                self.record_symbol(context, shared, remaining_count, is_new);
            }
            let is_stream_wrong = match reception {
                // While others sync, a blob of which most is missing is probably meant for another member.
                Some(Reception::Incomplete(count)) if is_alone || count <= 2 * usize::from(IN_FLIGHT_COUNT) => {
                    usize::from(remaining_count) < count.min(IN_FLIGHT_COUNT.into())
                }
                Some(Reception::Complete(_)) => is_alone && remaining_count > 2 * IN_FLIGHT_COUNT,
                _ => false,
            };
            if is_stream_wrong {
                self.advance_request(context, shared);
            }
        }
        match reception {
            Some(Reception::Complete(bytes)) => {
                push_bounded(&mut self.completed_tags, tag);
                return Piece::parse_blob(&bytes).into_iter().map(|(tag, piece)| (tag, piece, source)).collect();
            }
            Some(Reception::Corrupt) if source.signer.is_some() => self.blame_source(shared, source),
            Some(Reception::Corrupt) if !self.is_strict() => {
                shared.statistics.rejected_count += 1;
                self.fail_attempt(now, true);
            }
            _ => {}
        }
        Vec::new()
    }

    /// Waits with the next request until the stream has fallen silent.
    fn record_symbol(&mut self, context: &Context, shared: &mut Shared, remaining_count: u8, is_new: bool) {
        let (now, round_trip) = (context.now, self.get_round_trip(context));
        let interval =
            self.stream.map_or(round_trip / 4, |(time, mean, _)| (3 * mean + (now - time).min(8 * mean)) / 4);
        (self.stream, self.unanswered_count) = (Some((now, interval.max(round_trip / 16), remaining_count)), 0);
        let silence = self.spread_interval(context, shared, (4 * interval).max(context.round_trip));
        let latest = self.sent_at + (2 * POLL_ROUND_TRIPS * (round_trip + silence)).min(MAX_REQUEST_INTERVAL);
        // A report that is about to be sent stays due, unless other requesters extend the stream anyway.
        let is_report_due =
            self.request_time < now + context.round_trip / 2 && shared.count_syncing_neighbors(now) == 0;
        if !is_report_due {
            self.request_time = (now + silence).min(latest);
        }
        match &mut self.deadline {
            Some((deadline, limit)) if is_new => *deadline = (*deadline + round_trip).min(*limit),
            Some(_) => {}
            None => self.record_progress(context),
        }
    }

    /// Returns whether the attempt has just run out of time.
    pub(super) fn check_deadline(&mut self, now: Instant) -> bool {
        let has_failed = self.is_active() && self.deadline.is_some_and(|(deadline, _)| deadline <= now);
        if has_failed {
            self.suspects.extend(self.server.map(|server| Source { peer: server.sender.peer, signer: None }));
            self.fail_attempt(now, false);
        }
        has_failed
    }

    pub(super) fn is_request_due(&self, now: Instant) -> bool {
        self.is_active() && self.request_time <= now
    }

    fn select_responders(&mut self, shared: &mut Shared) -> Responders {
        self.idle_count += 1;
        // Only a server that waits for a checkpoint has a reason to send nothing for long.
        if (self.source_peer.is_some() || self.slot != Slot::Sync) && self.idle_count > 2 * MAX_IDLE_COUNT {
            self.server
                .into_iter()
                .for_each(|server| self.avoid_source(Source { peer: server.sender.peer, signer: None }));
            self.failure_count = self.failure_count.max(1);
        }
        // The server may have left. On a broadcast medium it still answers first if it has not.
        let is_displaced = self.server.zip(self.source_peer).is_some_and(|(server, peer)| server.sender.peer != peer);
        if is_displaced || self.unanswered_count > if shared.is_broadcast() { 0 } else { MAX_IDLE_COUNT } {
            (self.server, self.stream) = (None, None);
        }
        if self.failure_count == 0 {
            return match self.server {
                Some(server) => Responders::Member(server.sender.member),
                None => self.draw_responders(shared, self.is_rotating || !shared.is_broadcast()),
            };
        }
        // Offers no longer count. The draw stands for as long as new symbols come, and nothing silences its rank 0.
        if self.idle_count > MAX_IDLE_COUNT {
            (self.drawn_responders, self.idle_count) = (None, 1);
        }
        let responders = self.drawn_responders.unwrap_or_else(|| self.draw_responders(shared, true));
        *self.drawn_responders.insert(responders)
    }

    fn draw_responders(&self, shared: &mut Shared, is_random: bool) -> Responders {
        // A member outside the roster has no rank 0, and on unicast media it may get only what is addressed to it. Where
        // each receiver costs a copy, one is enough at first.
        let is_searching = self.unanswered_count >= 2;
        let may_name = match shared.is_broadcast() {
            true => self.is_strict() && shared.rng.random_ratio(1, 4),
            false => !is_searching || shared.rng.random(),
        };
        let accepts_syncing = self.is_rotating || is_searching;
        let neighbors = shared.neighbors.iter().filter(|(_, (_, is_syncing))| accepts_syncing || !is_syncing);
        if let Some((&member, _)) = neighbors.filter(|_| may_name).choose(&mut shared.rng) {
            return Responders::Member(member);
        }
        // On a mesh, only a few of the selected voters are neighbors.
        let first_count = if shared.medium == Medium::Unicast { RESPONDER_COUNT.pow(3) } else { RESPONDER_COUNT };
        let count = first_count.saturating_mul(RESPONDER_COUNT.saturating_pow(self.unanswered_count));
        Responders::Ranks { offset: if is_random { shared.rng.random() } else { self.slot as u8 }, count }
    }

    /// Sends the request. `complete_tags` are the pieces that the owner holds but `subject` does not reflect yet.
    pub(super) fn send_request(
        &mut self,
        context: &Context,
        shared: &mut Shared,
        subject: Subject,
        complete_tags: impl Iterator<Item = BlobTag>,
    ) {
        let responders = self.select_responders(shared);
        let serial = shared.round_trip.record_request(context.now);
        let round_trip_ms = context.round_trip.as_millis().try_into().unwrap_or(u16::MAX);
        let mut held_counts = self.receiver.list_partials(self.is_strict());
        // The checksum of a forker's chain may never match, so the server would repeat the segments that were used.
        let used_tags = self.completed_tags.iter().copied().filter(|_| self.is_strict() && self.slot == Slot::Sync);
        held_counts.extend(BTreeSet::from_iter(complete_tags.chain(used_tags)).into_iter().map(|tag| (tag, u16::MAX)));
        let mut request = Request {
            slot: self.slot,
            serial,
            round_trip_ms,
            responders,
            subject: Some(subject),
            held_counts,
            authenticator: None,
        };
        if self.is_strict() {
            let timestamp_ms = shared.origin_time_ms + context.now.0 / 1000;
            let signature = shared.secret_key.sign(&request.compute_hash(&shared.group, timestamp_ms));
            request.authenticator = Some((timestamp_ms, signature));
            shared.statistics.strict_request_count += 1;
        }
        shared.statistics.request_count += 1;
        let interval = context.round_trip.mul_f64(1.5_f64.powi(1 + self.unanswered_count.min(32) as i32));
        self.request_time = context.now + self.spread_interval(context, shared, interval);
        (self.sent_at, self.unanswered_count) = (context.now, self.unanswered_count + 1);
        let member = if let Responders::Member(member) = responders { Some(member) } else { None };
        shared.send_message(member, Message::Request(Box::new(request)));
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let deadline = self.deadline.map_or(self.request_time, |(deadline, _)| deadline);
        self.is_active().then_some(self.request_time.min(deadline))
    }
}
