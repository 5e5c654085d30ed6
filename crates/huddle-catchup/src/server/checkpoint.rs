//! Answers requests with offers, and has the group certify a fresh checkpoint when a client needs one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use huddle_link::{PeerTable, RateLimit, Recipient, TokenBucket};
use huddle_types::{Certificate, Event, EventId, Height, Instant, Item, PeerId, Signature, VoterId};

use super::find_rank;
use super::served::{Freshness, ServedCheckpoint};
use crate::context::Shared;
use crate::wire::{Offer, Progress, Request, Responders};
use crate::{Context, Message, Output};

const REQUEST_LIMIT: RateLimit = RateLimit { tokens_per_s: 0.7, burst_tokens: 24.0 };
const MIN_OFFER_INTERVAL: Duration = Duration::from_millis(100);
/// Each rank delays an offer by this much, so that simultaneous clients choose the same server.
const DELAY_PER_RANK: Duration = Duration::from_millis(25);
const MAX_DELAYED_RANK: u8 = 6;
/// Signatures are verified in batches of this duration, which also lets late signers into the first certificate.
const SIGNATURE_INTERVAL: Duration = Duration::from_millis(50);
/// For this long after a request, the server announces new checkpoints and certificates unasked.
const DEMAND_TIMEOUT: Duration = Duration::from_secs(5);
/// How long ordering must stand still under demand before clients are told to settle for an old checkpoint.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Gossip buffers frames for 8 s, and the transfer takes a part of that.
const MAX_REQUIRED_BUFFER: Duration = Duration::from_secs(4);
/// Exceeds the number of unordered events of a group of 128.
const MAX_ARRIVAL_COUNT: usize = 2048;

/// Exists while a client that is far behind keeps selecting this server.
#[derive(Clone, Copy)]
struct Demand {
    first_request_time: Instant,
    last_request_time: Instant,
}

#[derive(Default)]
pub(crate) struct CheckpointServer {
    certified: Option<ServedCheckpoint>,
    pending: Option<ServedCheckpoint>,
    /// The latest events, oldest first.
    arrivals: VecDeque<(Instant, EventId)>,
    /// The latest checkpoint signature in each voter's events. They are verified only under demand.
    unverified_signatures: BTreeMap<VoterId, (Height, Signature)>,
    limits: PeerTable<TokenBucket>,
    demand: Option<Demand>,
    offer_delay: Duration,
    last_block_time: Instant,
    last_checkpoint_request_time: Option<Instant>,
    earliest_offer_time: Instant,
    offer_time: Option<Instant>,
    signature_time: Option<Instant>,
}

impl CheckpointServer {
    pub fn handle_event(&mut self, now: Instant, event: &Event) {
        if self.arrivals.len() == MAX_ARRIVAL_COUNT {
            self.arrivals.pop_front();
        }
        self.arrivals.push_back((now, event.id()));
        for served in self.certified.iter_mut().chain(&mut self.pending) {
            served.freshness.count_event(now, event.id());
        }
        for item in &event.body().payload.items {
            if let Item::CheckpointSignature { height, signature } = item {
                self.unverified_signatures.insert(event.id().voter, (*height, *signature));
                if self.get_demand(now).is_some() {
                    self.signature_time.get_or_insert(now + SIGNATURE_INTERVAL);
                }
            }
        }
    }

    pub fn handle_block(&mut self, context: &Context) {
        self.last_block_time = context.now;
        self.follow_store(context);
    }

    fn get_demand(&self, now: Instant) -> Option<Demand> {
        self.demand.filter(|demand| now - demand.last_request_time < DEMAND_TIMEOUT)
    }

    /// Makes `certified` and `pending` the store's checkpoints.
    fn follow_store(&mut self, context: &Context) {
        if let Some(stored) = context.store.get_certified_state() {
            let is_stored = |served: &mut ServedCheckpoint| served.get_height() == stored.certificate.checkpoint.height;
            let served = self.certified.take_if(is_stored).or_else(|| self.pending.take_if(is_stored));
            let create = || ServedCheckpoint::new(stored.certificate.clone(), stored.state.clone(), Freshness::Unknown);
            self.certified = Some(served.unwrap_or_else(create));
        }
        let stored = context.store.get_pending_state();
        if self.pending.as_ref().map(ServedCheckpoint::get_height) != stored.map(|(checkpoint, ..)| checkpoint.height) {
            self.pending = stored.map(|(checkpoint, state, frontier)| {
                let mut freshness = Freshness::Current { frontier: frontier.clone(), event_count: 0 };
                self.arrivals.iter().for_each(|&(time, id)| freshness.count_event(time, id));
                ServedCheckpoint::new(Certificate::new_unsigned(checkpoint.clone()), state.clone(), freshness)
            });
            if self.get_demand(context.now).is_some() {
                self.schedule_offer(context.now);
            }
        }
    }

    pub fn handle_request(&mut self, context: &Context, shared: &mut Shared, peer: PeerId, request: Request) {
        let (now, Some(ledger)) = (context.now, context.ledger) else { return };
        let roster = ledger.roster();
        let responders = Responders { offset: (roster.epoch as u16).wrapping_mul(3), count: request.responder_count };
        let Some(rank) = find_rank(responders, roster, &shared.key) else { return };
        if !self.limits.get_or_insert(now, peer).try_consume(now, REQUEST_LIMIT, 1.0) {
            shared.statistics.rate_limited_count += 1;
            return;
        }
        self.follow_store(context);
        self.offer_delay = DELAY_PER_RANK * rank.min(MAX_DELAYED_RANK).into();
        self.schedule_offer(now);
        let own_progress = Progress::from_ledger(ledger);
        if request.progress.is_some_and(|progress| !progress.is_far_behind(own_progress, roster.voters.len())) {
            return;
        }
        let first_request_time = self.get_demand(now).map_or(now, |demand| demand.first_request_time);
        self.demand = Some(Demand { first_request_time, last_request_time: now });

        let buffered = Duration::from_millis(request.buffered_ms.into()).min(MAX_REQUIRED_BUFFER);
        let is_fresh = |served: &ServedCheckpoint| {
            served.get_required_buffer(now) <= buffered
                && served.certificate.checkpoint.roster.epoch >= request.min_epoch.min(roster.epoch)
        };
        let is_requested = self.last_checkpoint_request_time.is_some_and(|time| now - time <= buffered);
        if !is_requested && !self.certified.iter().chain(&self.pending).any(is_fresh) {
            self.last_checkpoint_request_time = Some(now);
            shared.outputs.push_back(Output::CheckpointNeeded);
        }
    }

    fn schedule_offer(&mut self, now: Instant) {
        self.offer_time.get_or_insert((now + self.offer_delay).max(self.earliest_offer_time));
    }

    pub fn send_due_offer(&mut self, context: &mut Context, shared: &mut Shared, is_catching_up: bool) {
        let now = context.now;
        if self.signature_time.take_if(|time| *time <= now).is_some() {
            let mut has_new_quorum = false;
            for served in self.certified.iter_mut().chain(&mut self.pending) {
                served.take_signatures(&mut self.unverified_signatures, shared);
                has_new_quorum |= served.has_unannounced_quorum();
            }
            if has_new_quorum {
                self.schedule_offer(now + SIGNATURE_INTERVAL);
            }
        }
        let (Some(_), Some(ledger)) = (self.offer_time.take_if(|time| *time <= now), context.ledger) else { return };
        self.earliest_offer_time = now + MIN_OFFER_INTERVAL;
        self.follow_store(context);
        if let Some((served, stored)) = self.certified.as_mut().zip(context.store.get_certified_state()) {
            served.certificate.signatures.extend(&stored.certificate.signatures);
        }
        let demand = self.get_demand(now);
        let is_stalled =
            demand.is_some_and(|demand| now - demand.first_request_time.max(self.last_block_time) >= STALL_TIMEOUT);
        let checkpoints = [&mut self.certified, &mut self.pending].map(|served| {
            let is_useful =
                |served: &ServedCheckpoint| is_stalled || served.get_required_buffer(now) <= MAX_REQUIRED_BUFFER;
            let served = served.as_mut().filter(|served| demand.is_some() && is_useful(served))?;
            served.take_signatures(&mut self.unverified_signatures, shared);
            served.create_offer(now, context.link)
        });
        let offer = Offer { progress: Progress::from_ledger(ledger), is_catching_up, is_stalled, checkpoints };
        shared.send_message(Recipient::Neighbors, Message::Offer(offer));
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.offer_time.into_iter().chain(self.signature_time).min()
    }
}
