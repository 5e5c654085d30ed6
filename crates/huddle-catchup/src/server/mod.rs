//! Service to neighbors: holds each one's latest request, and answers it unless a better placed member does.

mod cache;
mod checkpoints;
mod offers;
mod query;
mod segments;
mod sync;

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_ledger::Ledger;
use huddle_link::blob::{Blob, Order, Requester, Symbol, Topic};
use huddle_link::{MemberId, Priority, Sender};
use huddle_store::Result;
use huddle_types::{Destination, Height, Instant, TimestampMs};

use self::cache::PieceCache;
use self::offers::PendingOffers;
use self::sync::SyncServer;
use crate::client::{HEIGHT_TOLERANCE, RESPONDER_COUNT, SyncClient};
use crate::context::Shared;
use crate::wire::{Digest, MAX_PIECE_COUNT, Offer, Piece, Request, Responders, Slot, Subject};
use crate::{Context, Output};

const MAX_DEMAND_COUNT: usize = 256;
/// A request that waits for a checkpoint is dropped after this many round trips. Its sender repeats it much sooner.
const DEMAND_ROUND_TRIPS: u32 = 32;
/// The least time between two rounds of answers, which bounds their CPU time and merges the offers to many requesters.
const SERVICE_INTERVAL: Duration = Duration::from_millis(25);
/// The lowest rank of a member outside the roster, and of one that is behind or lacks the requester's chain.
const RESERVE_RANK: u8 = 24;
/// A response up to this size is one blob, so that one margin for loss covers all its pieces.
const MAX_BUNDLE_BYTES: usize = 16 * 1024;

/// A member that sends a blob of this size is the present server. For this many round trips after its last symbol, it
/// answers every first request, because the ranks that one selects may be absent or silenced by its stream.
pub(crate) const STREAM_BYTES: usize = 3 * 1024;
const STREAM_ROUND_TRIPS: u32 = 8;

/// A request that selects this member.
struct Demand {
    sender: Sender,
    request: Request,
    subject: Subject,
    topic: Topic,
    received_at: Instant,
    rank: u8,
    /// When to answer. `None` once the answer is complete, and while this member has no ledger.
    due_time: Option<Instant>,
    is_answered: bool,
    /// Whether the last answer to the sender had blobs.
    has_order: bool,
    /// Whether an answer to this request had.
    is_streaming: bool,
}

impl Demand {
    fn create_order(&self, shared: &Shared, blobs: impl IntoIterator<Item = Blob>) -> Order {
        let find_count = |blob: &Blob| {
            let counts = self.request.held_counts.iter().filter(|(tag, _)| *tag == blob.tag());
            counts.map(|&(_, count)| count).max().unwrap_or(0)
        };
        let blobs = blobs.into_iter().map(|blob| (find_count(&blob), blob)).filter(|(count, _)| *count < u16::MAX);
        Order {
            topic: self.topic,
            destination: if shared.is_broadcast() {
                Destination::Broadcast
            } else {
                Destination::Peer(self.sender.peer)
            },
            priority: self.subject.get_priority(),
            blobs: blobs.map(|(count, blob)| (blob, count)).collect(),
            report_time: self
                .received_at
                .saturating_sub(Duration::from_millis(self.request.round_trip_ms.into()) * 3 / 4),
            signing_key: self.is_strict().then(|| shared.secret_key.clone()),
        }
    }

    fn is_strict(&self) -> bool {
        self.request.authenticator.is_some()
    }
}

/// What a member can do for a request.
#[derive(Default)]
struct Response {
    blobs: Vec<Blob>,
    /// Whether a checkpoint or its signatures are yet to come.
    is_incomplete: bool,
    is_spare: bool,
}

#[derive(Default)]
pub(crate) struct Server {
    demands: BTreeMap<(Requester, Slot), Demand>,
    /// The timestamp of each account's last signed request.
    request_timestamps: BTreeMap<MemberId, TimestampMs>,
    cache: PieceCache,
    offers: PendingOffers,
    sync: SyncServer,
    earliest_service_time: Instant,
    /// When another member last sent a symbol to those that sync.
    overheard_stream_time: Instant,
    /// Until when this member is the present server.
    serving_until: Instant,
    pub last_reserve_time: Option<Instant>,
}

fn get_claimed_height(ledger: &Ledger) -> Height {
    if ledger.is_closed() { Height::MAX } else { ledger.height() }
}

impl Server {
    /// Returns whether this member or another is sending a stream.
    pub fn is_stream_active(&self, now: Instant, round_trip: Duration) -> bool {
        now < self.serving_until.max(self.overheard_stream_time + round_trip * STREAM_ROUND_TRIPS)
    }

    fn is_stream_overheard(&self, context: &Context) -> bool {
        context.now - self.overheard_stream_time < 2 * context.round_trip
    }

    pub fn handle_restore(&mut self, now: Instant) {
        self.sync = SyncServer::default();
        self.demands
            .values_mut()
            .filter(|demand| !demand.is_answered)
            .for_each(|demand| _ = demand.due_time.get_or_insert(now));
    }

    pub fn handle_block(&mut self, context: &Context, shared: &mut Shared) {
        self.sync.handle_block(context, shared);
        self.cache.remove_expired(context.now);
        let waiting = self.demands.values_mut().filter(|demand| demand.is_answered);
        waiting.for_each(|demand| demand.due_time = demand.due_time.map(|_| context.now));
    }

    /// Returns the account that signed `request`, if it is new, and otherwise its source address.
    fn identify_requester(
        &mut self,
        context: &Context,
        shared: &Shared,
        sender: Sender,
        request: &Request,
    ) -> Requester {
        if let (Some((timestamp_ms, signature)), Some(ledger)) = (request.authenticator, context.ledger)
            && self.request_timestamps.get(&sender.member) < Some(&timestamp_ms)
            && let Some(account) = ledger.iter_accounts().find(|account| MemberId::from(&account.key) == sender.member)
            && shared.verifier.verify(&account.key, &request.compute_hash(&shared.group, timestamp_ms), &signature)
        {
            if self.request_timestamps.len() >= MAX_DEMAND_COUNT {
                let is_active =
                    |member: &MemberId| ledger.iter_accounts().any(|each| MemberId::from(&each.key) == *member);
                self.request_timestamps.retain(|member, _| is_active(member));
            }
            self.request_timestamps.insert(sender.member, timestamp_ms);
            return Requester::Account(sender.member);
        }
        Requester::Address(sender.peer)
    }

    fn compute_rank(context: &Context, shared: &Shared, responders: Responders, is_server: bool) -> Option<u8> {
        let (offset, count) = match responders {
            Responders::Member(member) => return (member == MemberId::from(&shared.key)).then_some(0),
            Responders::Ranks { offset, count } => (usize::from(offset), count),
        };
        let voters = context.ledger.map_or(&[][..], |ledger| &ledger.roster().voters);
        let rank = match voters.iter().position(|voter| voter.key == shared.key) {
            Some(index) => ((index + voters.len() - offset % voters.len()) % voters.len()) as u8,
            None => RESERVE_RANK + shared.key.0[0].wrapping_add(offset as u8) / 2,
        };
        (rank < count || is_server).then_some(rank)
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        shared: &Shared,
        sender: Sender,
        mut request: Request,
        client: &SyncClient,
    ) {
        if context.now < self.serving_until && context.link.blob_sender().has_symbol(Priority::Urgent) {
            self.serving_until = context.now + context.round_trip * STREAM_ROUND_TRIPS;
        }
        let is_behind = client.is_far_behind();
        let is_unsigned = shared.is_broadcast() && request.slot == Slot::Sync && request.authenticator.is_none();
        let is_first = is_unsigned && matches!(request.responders, Responders::Ranks { offset: 0, .. });
        let is_server = is_first && context.now < self.serving_until && !is_behind;
        // The sender stops naming its server after one lost request.
        let previous = self.demands.get(&(Requester::Address(sender.peer), request.slot)).filter(|_| is_unsigned);
        let was_named = previous.is_some_and(|previous| previous.is_answered && previous.rank == 0);
        let rank = Self::compute_rank(context, shared, request.responders, is_server || was_named);
        let requester = match rank {
            Some(_) => self.identify_requester(context, shared, sender, &request),
            None => Requester::Address(sender.peer),
        };
        let (now, key) = (context.now, (requester, request.slot));
        let previous = self.demands.remove(&key);
        let Some((mut rank, subject)) = rank.zip(request.subject.take()) else {
            return context.link.blob_sender().cancel_order(key.0, key.1 as u8);
        };
        if let (Subject::Sync(state), Responders::Ranks { count, .. }) = (&subject, request.responders)
            && (is_behind || !SyncServer::has_chain(context, state))
        {
            rank = rank.saturating_add(RESERVE_RANK);
            if rank >= count {
                return;
            }
        }
        // The lower ranks go first, in tiers of doubling size. A member that is serving the sender continues at once.
        let previous = previous.filter(|previous| previous.topic == subject.get_topic());
        let is_serving =
            is_server || previous.as_ref().is_some_and(|previous| previous.is_answered && previous.rank == 0);
        let tier = if is_serving { 0 } else { (u32::from(rank) + 1).ilog2() };
        let delay = if shared.is_broadcast() { context.round_trip * 2 / 3 * tier } else { Duration::ZERO };
        // A stream may be meant for others or be forged, so it does not silence the first ranks of a repeated request.
        let is_repeated = matches!(request.responders, Responders::Ranks { count, .. } if count > RESPONDER_COUNT);
        let may_yield =
            !is_serving && (rank > 0 || is_first && client.is_active()) && !(is_repeated && rank < RESPONDER_COUNT);
        if may_yield && request.slot == Slot::Sync && self.is_stream_overheard(context) {
            return context.link.blob_sender().cancel_order(key.0, key.1 as u8);
        }
        let has_order = previous.as_ref().is_some_and(|previous| previous.has_order);
        let earlier_time = previous.and_then(|previous| previous.due_time).filter(|_| !is_serving);
        let due_time = context.ledger.map(|_| earlier_time.map_or(now + delay, |time| time.min(now + delay)));
        let topic = subject.get_topic();
        self.demands.insert(
            key,
            Demand {
                sender,
                request,
                subject,
                topic,
                received_at: now,
                rank,
                due_time,
                is_answered: false,
                has_order,
                is_streaming: false,
            },
        );
        if self.demands.len() > MAX_DEMAND_COUNT {
            let get_value = |(key, demand): &(&(Requester, Slot), &Demand)| {
                (matches!(key.0, Requester::Account(_)), demand.received_at)
            };
            let oldest = self.demands.iter().min_by_key(get_value).map(|(&key, _)| key);
            oldest.and_then(|key| self.demands.remove(&key));
        }
    }

    /// Leaves to the sender of `offer` the requests that it answers at least as well. Rank 0 always answers.
    pub fn handle_overheard_offer(&mut self, context: &mut Context, shared: &Shared, offer: &Offer) {
        let height = context.ledger.map_or(0, get_claimed_height);
        let is_replaced = |demand: &Demand| {
            let is_as_good = match &demand.subject {
                Subject::Sync(state) if !offer.has_data => !SyncServer::is_ahead(context, shared, demand, state),
                Subject::Sync(_) => offer.height.saturating_add(HEIGHT_TOLERANCE) >= height,
                Subject::Query(_) => true,
            };
            is_as_good && (offer.rank < demand.rank || !demand.is_answered && demand.rank > 0)
        };
        let is_addressed =
            |demand: &Demand| demand.topic == offer.topic && offer.find_serial(demand.sender.member).is_some();
        let replaced =
            Vec::from_iter(self.demands.extract_if(.., |_, demand| is_addressed(demand) && is_replaced(demand)));
        replaced
            .into_iter()
            .for_each(|((requester, slot), _)| context.link.blob_sender().cancel_order(requester, slot as u8));
    }

    /// Takes a symbol as a sign of an offer that was lost. A requester that it does not help asks again.
    pub fn handle_overheard_symbol(&mut self, now: Instant, symbol: &Symbol) {
        if symbol.header.topic == Topic::default() && symbol.header.blob_bytes as usize >= STREAM_BYTES {
            self.overheard_stream_time = now;
        }
        // Behind any transfer, the offer of a lower rank may still be queued.
        self.demands.retain(|_, demand| {
            demand.is_answered
                || demand.rank == 0
                || demand.topic != symbol.header.topic
                    && (demand.rank < RESPONDER_COUNT || demand.request.slot != Slot::History)
        });
    }

    pub fn handle_timeout(&mut self, context: &mut Context, shared: &mut Shared) -> Result<()> {
        self.serve_due_requests(context, shared)?;
        self.offers.send_granted(context, shared);
        Ok(())
    }

    fn serve_due_requests(&mut self, context: &mut Context, shared: &mut Shared) -> Result<()> {
        let now = context.now;
        let Some(ledger) = context.ledger.filter(|_| self.get_service_time().is_some_and(|time| time <= now)) else {
            return Ok(());
        };
        self.earliest_service_time = now + SERVICE_INTERVAL;
        let timeout = context.round_trip * DEMAND_ROUND_TRIPS;
        self.demands.retain(|_, demand| !demand.is_answered || now - demand.received_at < timeout);
        let mut due =
            Vec::from_iter(self.demands.iter().filter(|(_, demand)| demand.due_time.is_some_and(|time| time <= now)));
        due.sort_by_key(|(_, demand)| demand.due_time);
        // Requests to sync share their work. A query may scan the log, so each round answers one.
        let first_query =
            due.iter().map(|(key, demand)| (**key, demand.topic)).find(|(_, topic)| *topic != Topic::default());
        due.retain(|(_, demand)| {
            demand.topic == Topic::default() || Some(demand.topic) == first_query.map(|(_, topic)| topic)
        });
        for key in Vec::from_iter(due.into_iter().map(|(key, _)| *key)) {
            let Some(mut demand) = self.demands.remove(&key) else { continue };
            let Some(has_data) = self.serve_request(context, shared, ledger, key.0, &mut demand)? else { continue };
            shared.statistics.served_request_count += u64::from(has_data && !demand.is_answered);
            if !std::mem::replace(&mut demand.is_answered, true) {
                self.offers.add_answer(shared, &demand, has_data);
            }
            if has_data {
                self.last_reserve_time = self.last_reserve_time.max((demand.rank >= RESERVE_RANK).then_some(now));
                self.demands.insert(key, demand);
            }
        }
        Ok(())
    }

    /// Orders the symbols that answer `demand`. Returns whether there is data for it, or `None` to send no offer.
    fn serve_request(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        ledger: &Ledger,
        requester: Requester,
        demand: &mut Demand,
    ) -> Result<Option<bool>> {
        demand.due_time = None;
        let is_sender = shared.is_broadcast() || demand.rank == 0;
        let response = match &demand.subject {
            Subject::Sync(state) if !is_sender => {
                return Ok(Some(SyncServer::is_ahead(context, shared, demand, state)));
            }
            Subject::Sync(state) => self.sync.plan_response(context, shared, &mut self.cache, demand, state)?,
            Subject::Query(query) => {
                let build_piece = || {
                    Ok(query::answer_query(context.store, ledger, query)?
                        .map(|answer| Piece::Answer(Digest::compute(query), answer)))
                };
                let Some(blob) = self.cache.get_or_build(context.now, query, build_piece)? else { return Ok(None) };
                Response { blobs: Vec::from_iter(is_sender.then_some(blob)), ..Response::default() }
            }
        };
        // Several ranks may have missed each other's offers. Only the one that the requester names goes on.
        if response.is_incomplete && (demand.rank == 0 || context.now < self.serving_until) {
            demand.due_time = Some(context.now + 2 * SERVICE_INTERVAL);
        }
        if self.sync.take_checkpoint_request() {
            shared.outputs.push_back(Output::CheckpointNeeded);
        }
        let mut order = demand.create_order(shared, response.blobs);
        if response.is_spare {
            order.priority = Priority::Spare;
        }
        let is_short = order.blobs.iter().map(|(blob, _)| blob.bytes().len()).sum::<usize>() <= MAX_BUNDLE_BYTES;
        // Several requesters share the single pieces instead.
        let is_alone = !shared.is_broadcast() || shared.count_syncing_neighbors(context.now) <= 2;
        let is_unstarted =
            is_alone && !demand.is_streaming && order.blobs.iter().all(|(_, held_count)| *held_count == 0);
        demand.is_streaming |= !order.blobs.is_empty();
        demand.has_order = !order.blobs.is_empty();
        if is_short && is_unstarted && !response.is_incomplete && (2..=MAX_PIECE_COUNT).contains(&order.blobs.len()) {
            let bundle = Blob::new(order.blobs.iter().flat_map(|(blob, _)| blob.bytes()).copied().collect());
            order = demand.create_order(shared, [bundle]);
        }
        let is_stream = order.blobs.iter().any(|(blob, _)| blob.bytes().len() >= STREAM_BYTES);
        let is_preferred = matches!(demand.request.responders, Responders::Ranks { offset: 0, .. })
            && (demand.rank == 0 || !self.is_stream_overheard(context));
        if is_stream && is_preferred && demand.request.slot == Slot::Sync && !demand.is_strict() {
            self.serving_until = context.now + context.round_trip * STREAM_ROUND_TRIPS;
        }
        let has_data = !order.blobs.is_empty() || response.is_incomplete || !is_sender;
        if !demand.is_answered || !response.is_incomplete {
            tracing::trace!(?requester, blobs = ?Vec::from_iter(order.blobs.iter().map(|(blob, count)| (blob.bytes().len(), count))), response.is_incomplete, "answering a request");
        }
        context.link.blob_sender().set_order(context.now, requester, demand.request.slot as u8, order);
        Ok(Some(has_data))
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.get_service_time().into_iter().chain(self.offers.send_time).min()
    }

    fn get_service_time(&self) -> Option<Instant> {
        self.demands
            .values()
            .filter_map(|demand| demand.due_time)
            .min()
            .map(|time| time.max(self.earliest_service_time))
    }
}
