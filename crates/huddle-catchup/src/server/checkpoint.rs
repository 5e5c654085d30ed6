//! Answers requests with offers, and has the group certify a fresh checkpoint when a client needs one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use huddle_link::{MemberId, PeerTable, RateLimit, Recipient, Sender, TokenBucket};
use huddle_types::{Certificate, Event, EventId, Height, Instant, Item, Medium, PeerId, Roster, Signature, VoterId};

use super::find_rank;
use super::served::{Freshness, ServedCheckpoint};
use crate::context::Shared;
use crate::wire::{Dictionary, DictionaryId, Offer, Progress, Request, Responders, SignatureBlob, prefers_checkpoint};
use crate::{Context, Message, Output};

const REQUEST_LIMIT: RateLimit = RateLimit { tokens_per_s: 1.0, burst_tokens: 40.0 };
/// The offers that a node sends and overhears. Beyond this rate only the lowest ranks answer.
const GROUP_OFFER_LIMIT: RateLimit = RateLimit { tokens_per_s: 10.0, burst_tokens: 24.0 };
/// How much of that one peer's offers can use.
const PEER_OFFER_LIMIT: RateLimit = RateLimit { tokens_per_s: 0.25, burst_tokens: 2.0 };
/// The offers of all servers that only repeated attempts select.
const SECONDARY_OFFER_LIMIT: RateLimit = RateLimit { tokens_per_s: 16.0, burst_tokens: 36.0 };
const OWN_OFFER_LIMIT: RateLimit = RateLimit { tokens_per_s: 2.0, burst_tokens: 16.0 };
/// The first responders change this rarely, since a new one knows nothing of the transfers in progress.
const EPOCHS_PER_ROTATION: u32 = 8;
const UNLIMITED_RANK_COUNT: u8 = 3;
const MIN_OFFER_INTERVAL: Duration = Duration::from_millis(100);
/// Each rank delays an offer by this much, so that simultaneous clients choose the same server.
const DELAY_PER_RANK: Duration = Duration::from_millis(25);
/// The same for the ranks from [`UNLIMITED_RANK_COUNT`] on, so that late ones overhear that the limit is reached.
const DELAY_PER_LIMITED_RANK: Duration = Duration::from_millis(4);
/// Signatures are verified in batches of this duration.
const SIGNATURE_INTERVAL: Duration = Duration::from_millis(50);
/// For this long after a request, the server announces new checkpoints and certificates unasked. Demand lasts twice
/// as long, which exceeds the longest interval between a client's requests.
const ANNOUNCEMENT_DURATION: Duration = Duration::from_millis(2500);
/// How long ordering must stand still under demand before clients are told to settle for an old checkpoint.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A non-voter that sees no block is more likely out of the voters' range, and its old checkpoint would help nobody.
const NON_VOTER_STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// Gossip buffers frames for 8 s, and the transfer takes a part of that.
const MAX_REQUIRED_BUFFER: Duration = Duration::from_secs(4);
/// The limit grows to this many turns of each voter, within what a client without blocks buffers.
const OFFERED_TURN_COUNT: usize = 12;
const MAX_SLOW_REQUIRED_BUFFER: Duration = Duration::from_secs(16);
/// Servers see events arrive at different times, and each must offer the checkpoint that a client got from another.
const FRESHNESS_TOLERANCE: Duration = Duration::from_millis(500);
/// For this long a server relies on a checkpoint request in another event.
const REQUEST_ORDERING_TIME: Duration = Duration::from_millis(1800);
/// Exceeds the number of unordered events of a group of 128.
const MAX_ARRIVAL_COUNT: usize = 2048;

/// Exists while a client that is far behind keeps selecting this server.
#[derive(Clone, Copy)]
struct Demand {
    first_request_time: Instant,
    last_request_time: Instant,
    /// No client has buffered events from before this time.
    earliest_buffer_start: Instant,
    /// Every client has buffered the events from this time on.
    latest_buffer_start: Instant,
    /// Every client that was not offered a fresh checkpoint yet has the dictionary of the accounts below this id.
    known_account_count: u32,
}

#[derive(Default)]
pub(crate) struct CheckpointServer {
    certified: Option<ServedCheckpoint>,
    pending: Option<ServedCheckpoint>,
    /// The latest events, oldest first.
    arrivals: VecDeque<(Instant, EventId)>,
    /// The latest checkpoint signature in each voter's events. They are verified only under demand.
    unverified_signatures: BTreeMap<VoterId, (Height, Signature)>,
    request_limits: PeerTable<TokenBucket>,
    offer_limits: PeerTable<TokenBucket>,
    group_offer_limit: TokenBucket,
    own_offer_limit: TokenBucket,
    demand: Option<Demand>,
    /// The rank in the latest request that selected this node.
    rank: u8,
    /// Whether a first attempt selects that rank. Only such servers send offers unasked.
    is_primary: bool,
    secondary_limit: TokenBucket,
    announcement_duration: Duration,
    last_block_time: Instant,
    last_checkpoint_request_time: Option<Instant>,
    /// When the first request since the start of the last checkpoint arrived in an event.
    overheard_request_time: Option<Instant>,
    earliest_offer_time: Instant,
    offer_time: Option<Instant>,
    signature_time: Option<Instant>,
}

/// Starts the responders in the older half of the roster: a voter that has just returned estimates the channel badly.
fn compute_request_offset(roster: &Roster) -> u16 {
    let rotation_count = (roster.epoch / EPOCHS_PER_ROTATION) as usize;
    (rotation_count * usize::from(UNLIMITED_RANK_COUNT) % roster.voters.len().div_ceil(2)) as u16
}

impl CheckpointServer {
    pub fn handle_event(&mut self, now: Instant, shared: &mut Shared, event: &Event) {
        if self.arrivals.len() == MAX_ARRIVAL_COUNT {
            self.arrivals.pop_front();
        }
        self.arrivals.push_back((now, event.id()));
        for served in self.certified.iter_mut().chain(&mut self.pending) {
            served.freshness.count_event(now, event.id());
        }
        // Only the first request for each checkpoint counts, since a dishonest voter's event may never be ordered.
        if event.body().payload.items.contains(&Item::RequestCheckpoint) && self.overheard_request_time.is_none() {
            self.overheard_request_time = Some(now);
            if self.last_checkpoint_request_time.take_if(|time| now - *time < REQUEST_ORDERING_TIME).is_some() {
                shared.outputs.push_back(Output::CheckpointRequested);
            }
        }
        for item in &event.body().payload.items {
            if let Item::CheckpointSignature { height, signature } = item {
                self.unverified_signatures.insert(event.id().voter, (*height, *signature));
                if self.is_announcing(now) {
                    self.signature_time.get_or_insert(now + SIGNATURE_INTERVAL);
                }
            }
        }
    }

    pub fn handle_block(&mut self, context: &Context, shared: &mut Shared) {
        self.last_block_time = context.now;
        let previous_height = self.pending.as_ref().map(ServedCheckpoint::get_height);
        self.follow_store(context);
        if self.pending.as_ref().is_some_and(|served| Some(served.get_height()) != previous_height) {
            self.overheard_request_time = None;
            // A checkpoint that started too early for the latest client may have consumed the request for it.
            if self.is_announcing(context.now) && !self.is_demand_met(context.now) {
                self.request_checkpoint(context.now, shared);
            }
        }
    }

    fn request_checkpoint(&mut self, now: Instant, shared: &mut Shared) {
        if self.overheard_request_time.is_none_or(|time| now - time >= REQUEST_ORDERING_TIME) {
            self.last_checkpoint_request_time = Some(now);
            shared.outputs.push_back(Output::CheckpointNeeded);
        }
    }

    /// Returns whether a checkpoint is fresh for every client.
    fn is_demand_met(&self, now: Instant) -> bool {
        let buffered = self.demand.map_or(Duration::MAX, |demand| now - demand.latest_buffer_start);
        self.certified.iter().chain(&self.pending).any(|served| served.get_required_buffer(now) <= buffered)
    }

    /// Returns the age up to which a checkpoint is offered. A slow group takes longer than [`MAX_REQUIRED_BUFFER`] to sign one.
    fn get_max_required_buffer(&self, now: Instant) -> Duration {
        let served = self.pending.as_ref().or(self.certified.as_ref());
        let voter_count = served.map_or(1, |served| served.certificate.checkpoint.roster.voters.len());
        let arrival = self.arrivals.iter().nth_back(OFFERED_TURN_COUNT * voter_count);
        arrival.map_or(Duration::ZERO, |&(time, _)| now - time).clamp(MAX_REQUIRED_BUFFER, MAX_SLOW_REQUIRED_BUFFER)
    }

    fn get_demand(&self, now: Instant) -> Option<Demand> {
        self.demand.filter(|demand| now - demand.last_request_time < 2 * self.announcement_duration)
    }

    fn is_announcing(&self, now: Instant) -> bool {
        self.is_primary && self.demand.is_some_and(|demand| now - demand.last_request_time < self.announcement_duration)
    }

    pub fn handle_overheard_offer(&mut self, now: Instant, peer: PeerId) {
        if self.offer_limits.get_or_insert(now, peer).try_consume(now, PEER_OFFER_LIMIT, 1.0) {
            self.group_offer_limit.try_consume(now, GROUP_OFFER_LIMIT, 1.0);
        }
    }

    /// Makes `certified` and `pending` the store's checkpoints.
    fn follow_store(&mut self, context: &Context) {
        if let Some(stored) = context.store.get_certified_state() {
            let is_stored = |served: &mut ServedCheckpoint| served.get_height() == stored.certificate.checkpoint.height;
            let served = self.certified.take_if(is_stored).or_else(|| self.pending.take_if(is_stored));
            let create = || ServedCheckpoint::new(stored.certificate.clone(), stored.state.clone(), Freshness::Unknown);
            let served = self.certified.insert(served.unwrap_or_else(create));
            served.certificate.signatures.extend(&stored.certificate.signatures);
        }
        let stored = context.store.get_pending_state();
        if self.pending.as_ref().map(ServedCheckpoint::get_height) != stored.map(|(checkpoint, ..)| checkpoint.height) {
            self.pending = stored.map(|(checkpoint, state, frontier)| {
                let next_voter_id = checkpoint.change.added.first().map_or(VoterId(u32::MAX), |voter| voter.id);
                let mut freshness = Freshness::new(frontier.clone(), next_voter_id, context.link.is_broadcast());
                self.arrivals.iter().for_each(|&(time, id)| freshness.count_event(time, id));
                ServedCheckpoint::new(Certificate::new_unsigned(checkpoint.clone()), state.clone(), freshness)
            });
            tracing::trace!(
                height = self.pending.as_ref().map(ServedCheckpoint::get_height),
                "the pending checkpoint changed"
            );
            if self.pending.is_some() && self.is_announcing(context.now) {
                self.schedule_offer(context.now);
            }
        }
    }

    pub fn handle_request(&mut self, context: &Context, shared: &mut Shared, sender: Sender, request: Request) {
        let (now, Some(ledger)) = (context.now, context.ledger) else { return };
        let roster = ledger.roster();
        // The oldest voter relays all events on a shared unicast channel, and symbols would queue ahead of them.
        let offset = compute_request_offset(roster) + u16::from(shared.medium == Medium::SharedUnicast);
        let responders = Responders { offset, count: request.responder_count };
        if !self.request_limits.get_or_insert(now, sender.peer).try_consume(now, REQUEST_LIMIT, 1.0) {
            shared.statistics.rate_limited_count += 1;
            return;
        }
        let Some(rank) = find_rank(responders, roster, &shared.key) else { return };
        self.is_primary = rank < shared.initial_responder_count;
        // In a congested channel the other responders' offers are overheard too late, so each limits its own share.
        let responder_count = roster.voters.len().min(request.responder_count.into());
        if !self.is_primary && !self.secondary_limit.try_consume(now, SECONDARY_OFFER_LIMIT, responder_count as f64) {
            return;
        }
        self.follow_store(context);
        self.rank = rank;
        self.announcement_duration = context.scale_duration(ANNOUNCEMENT_DURATION);
        self.schedule_offer(now);
        let own_progress = Progress::from_ledger(ledger);
        let buffered = Duration::from_millis(request.buffered_ms.into()).min(self.get_max_required_buffer(now));
        let is_voter = roster.voters.iter().any(|voter| MemberId::from(&voter.key) == sender.member);
        let prefers_checkpoint = prefers_checkpoint(context.link, is_voter, buffered);
        if request
            .progress
            .is_some_and(|progress| !progress.is_far_behind(own_progress, roster.voters.len(), prefers_checkpoint))
        {
            return;
        }
        let own_dictionary = Dictionary::from_ledger(Some(ledger));
        let dictionary = match request.dictionary {
            // The server that answers the query may be a block behind this one.
            DictionaryId::QUERIED => own_dictionary.into_stable_prefix().into_stable_prefix(),
            id => own_dictionary.find_prefix(id).unwrap_or_default(),
        };
        let known_account_count = dictionary.compute_id().account_count;
        let earlier = self.demand.filter(|demand| now - demand.last_request_time < self.announcement_duration);
        self.demand = Some(Demand {
            first_request_time: self.get_demand(now).map_or(now, |demand| demand.first_request_time),
            last_request_time: now,
            earliest_buffer_start: earlier
                .map_or(now, |demand| demand.earliest_buffer_start)
                .min(now.saturating_sub(buffered)),
            latest_buffer_start: earlier
                .map_or(Instant::default(), |demand| demand.latest_buffer_start)
                .max(now.saturating_sub(buffered)),
            known_account_count: earlier.map_or(u32::MAX, |demand| demand.known_account_count).min(known_account_count),
        });

        let is_fresh = |served: &ServedCheckpoint| {
            served.get_required_buffer(now) <= buffered
                && served.certificate.checkpoint.roster.epoch >= request.min_epoch.min(roster.epoch)
        };
        let is_requested = self.last_checkpoint_request_time.is_some_and(|time| now - time <= buffered);
        if !is_requested && !self.certified.iter().chain(&self.pending).any(is_fresh) {
            self.request_checkpoint(now, shared);
        }
    }

    fn schedule_offer(&mut self, now: Instant) {
        let delay = DELAY_PER_RANK * self.rank.min(UNLIMITED_RANK_COUNT).into()
            + DELAY_PER_LIMITED_RANK * self.rank.saturating_sub(UNLIMITED_RANK_COUNT).into();
        self.offer_time.get_or_insert((now + delay).max(self.earliest_offer_time));
    }

    fn verify_signatures(&mut self, now: Instant, shared: &Shared) {
        let mut is_ready = false;
        for served in self.certified.iter_mut().chain(&mut self.pending) {
            served.take_signatures(now, &mut self.unverified_signatures, shared);
            if served.has_unannounced_quorum() && served.are_signatures_ready(now) {
                is_ready = true;
            } else if served.has_unannounced_quorum() {
                self.signature_time = Some(now + SIGNATURE_INTERVAL);
            }
        }
        if is_ready {
            self.schedule_offer(now);
        }
    }

    /// Returns the valid signatures that this node holds for the checkpoint at `height`.
    pub fn find_signatures(&mut self, now: Instant, shared: &Shared, height: Height) -> Option<SignatureBlob> {
        let served = self.certified.iter_mut().chain(&mut self.pending).find(|served| served.get_height() == height)?;
        served.take_signatures(now, &mut self.unverified_signatures, shared);
        Some(served.certificate.signatures.clone())
    }

    pub fn send_due_offer(&mut self, context: &mut Context, shared: &mut Shared, is_catching_up: bool) {
        let now = context.now;
        if self.signature_time.take_if(|time| *time <= now).is_some() {
            self.verify_signatures(now, shared);
        }
        let (Some(_), Some(ledger)) = (self.offer_time.take_if(|time| *time <= now), context.ledger) else { return };
        if !self.group_offer_limit.try_consume(now, GROUP_OFFER_LIMIT, 1.0) && self.rank >= UNLIMITED_RANK_COUNT {
            return;
        }
        let is_within_burst = self.own_offer_limit.try_consume(now, OWN_OFFER_LIMIT, 1.0);
        let sustained_interval = Duration::from_secs_f64(OWN_OFFER_LIMIT.tokens_per_s.recip());
        self.earliest_offer_time =
            now + context.scale_duration(if is_within_burst { MIN_OFFER_INTERVAL } else { sustained_interval });
        self.follow_store(context);
        let demand = self.get_demand(now);
        // A group whose certified checkpoint is still current is only idle.
        let is_idle = self.certified.as_ref().is_some_and(|served| served.get_required_buffer(now).is_zero());
        let may_be_out_of_range =
            context.link.is_broadcast() && ledger.roster().find_voter_by_key(&shared.key).is_none();
        let stall_timeout = context.scale_duration(STALL_TIMEOUT).max(if may_be_out_of_range {
            NON_VOTER_STALL_TIMEOUT
        } else {
            Duration::ZERO
        });
        let is_stalled = !is_idle
            && demand.is_some_and(|demand| now - demand.first_request_time.max(self.last_block_time) >= stall_timeout);
        let max_buffer = demand.map(|demand| {
            (now - demand.earliest_buffer_start).min(self.get_max_required_buffer(now)) + FRESHNESS_TOLERANCE
        });
        let checkpoints = [&mut self.certified, &mut self.pending].map(|served| {
            let is_useful =
                |served: &ServedCheckpoint| is_stalled || Some(served.get_required_buffer(now)) <= max_buffer;
            let served = served.as_mut().filter(|served| demand.is_some() && is_useful(served))?;
            served.take_signatures(now, &mut self.unverified_signatures, shared);
            served.create_offer(context, demand?.known_account_count)
        });
        if self.is_demand_met(now) {
            self.demand.iter_mut().for_each(|demand| demand.known_account_count = u32::MAX);
        }
        let offer = Offer {
            clock_ms: (now.0 / 1000) as u32,
            progress: Progress::from_ledger(ledger),
            is_catching_up,
            is_stalled,
            checkpoints,
        };
        shared.send_message(Recipient::Requesters, Message::Offer(offer));
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.offer_time.into_iter().chain(self.signature_time).min()
    }
}
