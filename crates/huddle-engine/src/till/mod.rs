//! A voter's side of the exchange with customers that hold no ledger: `docs/protocol/customers.md`.
//!
//! It holds nothing that must survive a crash, because customers repeat whatever is unanswered.

mod gate;
mod opens;
mod price_clock;
mod price_references;
mod roster_proof;
mod shares;

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_customer::frame::{Frame, Nonce, Open, Part, Query, RosterHint, SaleHint, Service, Subject};
use huddle_customer::{PRESENCE_TIMEOUT, StallSecret};
use huddle_ledger::{CLOCK_TOLERANCE_S, Ledger};
use huddle_store::{Result as StoreResult, Store};
use huddle_types::{
    Destination, DirectVerifier, Event, EventId, GroupKey, IndexEntry, Instant, Item, Medium, PeerId, SaleId,
    SaleRequest, SecretKey, StallCode, VoterKeys, codec,
};

use self::gate::Gate;
use self::opens::OpenQueue;
pub(crate) use self::price_clock::needs_current_block_clock;
use self::price_references::PriceReferences;
pub(crate) use self::price_references::screen_price_references;
use self::roster_proof::RosterProofs;
use self::shares::ShareQueue;
use crate::carry::{CARRIER_COUNT, HeldItem, is_event_live};
use crate::ticket_blocks::WithheldItem;

/// New customers wait, unsigned, while a request has waited this long for its result.
const OVERLOAD_DELAY: Duration = Duration::from_secs(5);
const MAX_EXPECTED_WAIT: Duration = Duration::from_secs(8);
/// A request that no event holds by then was dropped from the queue of items.
const UNCARRIED_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_PENDING_COUNT: usize = 1024;
/// Fits one certificate of four voters. A longer chain would make a QR code hard to scan.
const MAX_CODE_CHAIN_BYTES: usize = 540;
/// How many voters answer a `Hello` while each can speak for a quorum, or acknowledge a request that waits.
const VOUCHING_VOTER_COUNT: usize = 2;
/// After a longer delay the first event comes too late to show the customer that its request has arrived.
const MAX_UNACKNOWLEDGED_DELAY: Duration = Duration::from_millis(80);
/// A sole till sends a frame twice unless it has sent more than one per this interval, beyond a burst.
const COPIED_FRAME_INTERVAL: Duration = Duration::from_millis(200);
const COPIED_BURST_COUNT: u32 = 4;
/// The delay of ordering that a till assumes before its first sale, in carrier delays.
const INITIAL_DELAY_COUNT: u32 = 4;

/// What the engine knows at the time of a call. There is none unless this node is a voter and current.
pub(crate) struct Context<'a> {
    pub now: Instant,
    pub ledger: &'a Ledger,
    pub store: &'a Store,
    pub secret_key: &'a SecretKey,
    /// See [`TicketBlocks::screen_item`](crate::ticket_blocks::TicketBlocks::screen_item) and [`screen_price_references`].
    pub screen_item: &'a dyn Fn(&Item) -> Option<WithheldItem>,
    /// The group's clock, unless this voter's wall clock has jumped.
    pub clock_s: Option<u32>,
    /// Whether the group is ordering, and this voter has just heard a quorum.
    pub is_quorum_present: bool,
    /// Whether every record of `ledger` is durable.
    pub is_durable: bool,
    /// How long a voter takes to answer with an event.
    pub carrier_delay: Duration,
    /// See [`huddle_gossip::Gossip::compute_batching_delay`].
    pub batching_delay: Duration,
    /// See [`huddle_link::Link::get_backoff_factor`].
    pub backoff_factor: f64,
}

/// A request without a result.
struct PendingSale {
    seen_at: Instant,
    /// Whether this voter has queued it, or waits to take it over.
    is_held: bool,
    /// The unordered event that holds it.
    event: Option<EventId>,
    /// Where its share goes, once this voter has heard the customer.
    customer: Option<Destination>,
}

/// Pass it customers' frames and the group's events. Call [`Self::update_results`] after ordering, [`Self::stage_commit`] and
/// [`Self::finish_commit`] around each commit, and then [`Self::take_due_frames`].
pub(crate) struct Till {
    pub price_references: PriceReferences,
    secret: StallSecret,
    is_broadcast: bool,
    pending: BTreeMap<SaleId, PendingSale>,
    /// The entries of the sales index that [`Self::update_results`] has seen.
    index_length: u32,
    /// A moving average of the time from a request to its execution.
    mean_delay: Option<Duration>,
    gate: Gate,
    shares: ShareQueue,
    roster_proofs: RosterProofs,
    opens: OpenQueue,
    /// A leaky bucket of the frames sent, at [`COPIED_FRAME_INTERVAL`] each.
    drained_at: Instant,
}

impl Till {
    pub fn new(group_key: &GroupKey, medium: Medium) -> Self {
        Self {
            price_references: PriceReferences::default(),
            secret: StallSecret::from_group_key(group_key),
            is_broadcast: medium == Medium::Broadcast,
            pending: BTreeMap::new(),
            index_length: 0,
            mean_delay: None,
            gate: Gate::default(),
            shares: ShareQueue::default(),
            roster_proofs: RosterProofs::default(),
            opens: OpenQueue::default(),
            drained_at: Instant::default(),
        }
    }

    /// Returns the code that pins the present roster.
    pub fn create_code(
        &mut self,
        ledger: &Ledger,
        store: &Store,
        vendor_key: Option<&SecretKey>,
    ) -> StoreResult<StallCode> {
        let code =
            StallCode::new(ledger.genesis().clone(), self.secret.get_exchange_key(), ledger.roster(), vendor_key);
        let chain = self.roster_proofs.find_proof(ledger, store, code.epoch)?.map(|proof| proof.chain);
        let chain = chain.filter(|chain| codec::get_encoded_size(chain) <= MAX_CODE_CHAIN_BYTES);
        Ok(StallCode { chain: chain.unwrap_or_default(), ..code })
    }

    /// Answers a customer's `frame`, and returns the authentic items that this voter may have to carry.
    pub fn handle_frame(&mut self, context: &Context, peer: PeerId, frame: &[u8]) -> StoreResult<Vec<HeldItem>> {
        let (session, ciphertext) = match codec::decode(frame) {
            Ok(Frame::Query { session, ciphertext }) => (session, ciphertext),
            Ok(Frame::Open { roster: Some(proof), .. }) if self.is_broadcast => {
                self.opens.record_overheard_proof(context.now, proof);
                return Ok(Vec::new());
            }
            Ok(Frame::RosterPage(_)) if self.is_broadcast => {
                self.opens.record_overheard_page(context.now);
                return Ok(Vec::new());
            }
            _ => return Ok(Vec::new()),
        };
        let Some((session, query)) = self.secret.unseal_query(session, &ciphertext) else { return Ok(Vec::new()) };
        let (ledger, voters) = (context.ledger, VoterKeys::from(context.ledger.roster()));
        let Some(own_index) = voters.find_index(&context.secret_key.get_public_key()) else { return Ok(Vec::new()) };
        let keys = voters.as_slice();
        let order =
            Vec::from_iter(keys.iter().cycle().skip(usize::from(query.first_voter) % keys.len()).take(keys.len()));
        let rank = order.iter().position(|&key| *key == keys[usize::from(own_index)]).unwrap_or(0);
        let customer = if self.is_broadcast { Destination::Broadcast } else { Destination::Peer(peer) };
        let has_roster = query.roster == Some(RosterHint::from(voters.compute_digest()));
        if !has_roster && rank == 0 {
            let proof = self.roster_proofs.find_proof(ledger, context.store, query.trusted_epoch)?;
            proof.into_iter().for_each(|proof| self.opens.push_roster_proof(context.now, customer, proof));
        }
        let (mut has_hello, mut unknown_sales, mut items) = (false, Vec::new(), Vec::new());
        for part in query.parts.iter().take(Query::MAX_PARTS) {
            match part {
                Part::Hello => has_hello = true,
                Part::Request { request, remaining_s } => {
                    items.extend(self.handle_request(context, customer, request, *remaining_s, rank < CARRIER_COUNT))
                }
                Part::Revocation(revocation) => items.extend(
                    Some(Item::RevokeTicket(Box::new(revocation.clone()))).filter(|item| ledger.has_effect(item)),
                ),
                Part::Poll { answered, .. } | Part::Refresh { answered, .. }
                    if has_roster && answered.contains(own_index) => {}
                Part::Poll { subject, .. } => unknown_sales.extend(self.handle_poll(ledger, customer, *subject, None)),
                Part::Refresh { subject, nonce, .. } => {
                    unknown_sales.extend(self.handle_poll(ledger, customer, *subject, Some(*nonce)))
                }
            }
        }
        let is_needed = !context.is_quorum_present || rank < VOUCHING_VOTER_COUNT;
        // This voter's earlier answer may not have stood for a quorum's yet.
        let is_asked = has_hello && context.is_quorum_present
            || (has_hello || !unknown_sales.is_empty()) && !query.opened.contains(own_index);
        let needs_acknowledgement = context.batching_delay > MAX_UNACKNOWLEDGED_DELAY
            && rank < VOUCHING_VOTER_COUNT
            && query.parts.iter().any(|part| matches!(part, Part::Request { .. }));
        if is_asked && is_needed || rank == 0 && !unknown_sales.is_empty() || needs_acknowledgement {
            let open = self.build_open(context, query.round, own_index, unknown_sales);
            open.into_iter().for_each(|open| self.opens.push_open(customer, session.seal_open(&open)));
        }
        let find_id = |key| Some(ledger.roster().find_voter_by_key(key)?.id);
        let carriers = Vec::from_iter(order[..rank].iter().rev().copied().filter_map(find_id));
        let hold_item =
            |item| HeldItem { item, carriers: carriers.clone(), due_since: context.now, received_at: context.now };
        self.gate.hold_items(items.into_iter().filter(|_| rank < CARRIER_COUNT).map(hold_item));
        Ok(self.release_items(context))
    }

    /// Returns the items of earlier frames that have waited for [`Context::batching_delay`].
    pub fn release_items(&mut self, context: &Context) -> Vec<HeldItem> {
        let items = self.gate.release_items(context.now, context.batching_delay);
        // The expected wait adds the present delay.
        for held in items.iter().filter(|held| held.received_at < context.now) {
            let Item::Sale(request) = &held.item else { continue };
            let id = request.terms.compute_sale_id(context.ledger.group());
            self.pending.entry(id).and_modify(|sale| sale.seen_at = context.now);
        }
        items
    }

    pub fn has_waiting_items(&self) -> bool {
        !self.gate.is_empty()
    }

    /// Returns when to call [`Self::release_items`], if items wait.
    pub fn get_release_time(&self, now: Instant, batching_delay: Duration) -> Option<Instant> {
        self.gate.get_poll_time(now, batching_delay)
    }

    /// Returns the item that orders `request` or must precede it, unless it has a result, is under way, or is not authentic.
    fn handle_request(
        &mut self,
        context: &Context,
        customer: Destination,
        request: &SaleRequest,
        remaining_s: u32,
        is_carrier: bool,
    ) -> Option<Item> {
        let (ledger, terms) = (context.ledger, &request.terms);
        let id = terms.compute_sale_id(ledger.group());
        if ledger.find_sale_result(terms).is_some() {
            self.shares.request_answer((Subject::Sale(id), None), Some(terms.clone()), customer);
            return None;
        }
        if let Some(pending) = self.pending.get_mut(&id).filter(|sale| sale.is_held || sale.event.is_some()) {
            pending.customer = Some(customer);
            return None;
        }
        // Only a customer that has just heard a quorum gets an event, or a purchase that has lapsed. A replay gets none.
        let (clock_s, sent_clock_s) = (context.clock_s?, terms.deadline_s.saturating_sub(remaining_s));
        let max_age_s = PRESENCE_TIMEOUT.as_secs() as u32 + CLOCK_TOLERANCE_S;
        let is_timely = clock_s.saturating_sub(sent_clock_s) <= max_age_s || clock_s > terms.deadline_s;
        let item = Item::Sale(Box::new(ledger.abridge_request(request)));
        if !is_timely || self.pending.len() >= MAX_PENDING_COUNT || !ledger.has_effect(&item) {
            return None;
        }
        // It must not count as pending, because its wait would show the till as overloaded.
        if let Some(withheld) = (context.screen_item)(&item) {
            return withheld.prerequisite;
        }
        let pending = PendingSale { seen_at: context.now, is_held: is_carrier, event: None, customer: Some(customer) };
        self.pending.insert(id, pending);
        Some(item)
    }

    /// Returns the hint of `subject` if it is a sale that this voter has never seen.
    fn handle_poll(
        &mut self,
        ledger: &Ledger,
        customer: Destination,
        subject: Subject,
        nonce: Option<Nonce>,
    ) -> Option<SaleHint> {
        if let Subject::Sale(id) = subject
            && ledger.sales().find_request(&id).is_none()
        {
            let Some(pending) = self.pending.get_mut(&id) else { return Some(id.into()) };
            pending.customer = Some(customer);
            return None;
        }
        if !matches!(subject, Subject::Source(query) if !query.verify(ledger.group(), &DirectVerifier)) {
            self.shares.request_answer((subject, nonce), None, customer);
        }
        None
    }

    fn build_open(&self, context: &Context, round: u8, voter_index: u8, unknown_sales: Vec<SaleHint>) -> Option<Open> {
        let voter_count = context.ledger.roster().voters.len();
        let longest_wait = self.pending.values().map(|sale| context.now - sale.seen_at).max().unwrap_or_default();
        let service = match context.ledger.is_dissolved() {
            true => Service::Dissolved,
            false if longest_wait > OVERLOAD_DELAY || self.pending.len() > MAX_PENDING_COUNT / 2 => Service::Overloaded,
            false => Service::Available,
        };
        let initial_delay = context.carrier_delay * INITIAL_DELAY_COUNT * u32::from(voter_count > 1);
        let expected_wait =
            (self.mean_delay.unwrap_or(initial_delay) * 3 / 2 + context.batching_delay).max(longest_wait);
        Some(Open {
            round,
            voter_index,
            voter_count: voter_count.try_into().ok()?,
            // A customer takes its deadline from this clock alone, and the others cannot witness one that leads theirs.
            is_quorum_present: context.is_quorum_present
                && (voter_count == 1
                    || context.clock_s? <= context.ledger.get_block_clock_s().saturating_add(CLOCK_TOLERANCE_S)),
            service,
            clock_s: context.clock_s?,
            expected_wait_ms: expected_wait.min(MAX_EXPECTED_WAIT).as_millis() as u16,
            unknown_sales,
        })
    }

    /// Notes the requests in the unordered `event`. One without an effect does not count, or a dishonest voter could keep
    /// the others from carrying the authentic one. Returns those that count.
    pub fn handle_event<'a>(&mut self, now: Instant, ledger: &Ledger, event: &'a Event) -> Vec<&'a Item> {
        let mut items = Vec::new();
        for item in &event.body().payload.items {
            if let Item::Sale(request) = item
                && self.pending.len() < MAX_PENDING_COUNT
                && ledger.has_effect(item)
            {
                let new = PendingSale { seen_at: now, is_held: false, event: None, customer: None };
                self.pending.entry(request.terms.compute_sale_id(ledger.group())).or_insert(new).event =
                    Some(event.id());
                self.gate.remove_item(item);
                items.push(item);
            }
        }
        items
    }

    /// Queues a share for each sale that `ledger` has executed since the last call, if this node `is_current`.
    pub fn update_results(&mut self, now: Instant, ledger: &Ledger, is_current: bool) {
        let length = ledger.sales().head().length;
        let start = std::mem::replace(&mut self.index_length, length).min(length);
        for entry in ledger.sales().iter_entries(if is_current { start } else { length }..length) {
            let IndexEntry::Sale(sale) = entry else { continue };
            let pending = self.pending.remove(&sale.id);
            if let Some(delay) = pending.as_ref().map(|pending| (now - pending.seen_at).min(MAX_EXPECTED_WAIT)) {
                self.mean_delay = Some(self.mean_delay.map_or(delay, |mean| (3 * mean + delay) / 4));
            }
            let customer =
                pending.and_then(|sale| sale.customer).or(self.is_broadcast.then_some(Destination::Broadcast));
            customer
                .into_iter()
                .for_each(|customer| self.shares.request_answer((Subject::Sale(sale.id), None), None, customer));
        }
    }

    /// Forgets the requests that were dropped, or ordered without an effect. A dissolution drops all: their results need their
    /// terms, which a customer sends again only to voters that report the sale as unknown.
    pub fn remove_dropped_requests(&mut self, now: Instant, ledger: &Ledger, has_unordered_payload: bool) {
        self.pending.retain(|_, sale| match sale.event {
            _ if ledger.is_dissolved() => false,
            Some(event) => has_unordered_payload && is_event_live(ledger, event),
            None => now - sale.seen_at < UNCARRIED_TIMEOUT,
        });
    }

    /// Forgets the request of `item`, which this voter has not carried, so that its customer sends it again.
    pub fn remove_request(&mut self, ledger: &Ledger, item: &Item) {
        if let Item::Sale(request) = item {
            self.pending.remove(&request.terms.compute_sale_id(ledger.group()));
        }
    }

    /// Returns when the next share is due. It needs a commit first unless [`Context::is_durable`].
    pub fn get_share_time(&self) -> Option<Instant> {
        self.shares.get_due_time()
    }

    /// Reads the answers that the starting commit makes durable.
    pub fn stage_commit(&mut self, ledger: &Ledger) {
        self.shares.stage_commit(ledger);
    }

    /// Releases those answers.
    pub fn finish_commit(&mut self) {
        self.shares.finish_commit();
    }

    /// Drops what waits to be sent, because this node is no voter or is not current.
    pub fn discard_answers(&mut self) {
        (self.shares, self.opens, self.gate) = Default::default();
    }

    /// Returns when [`Self::take_due_frames`] has something to do.
    pub fn get_frame_time(&self) -> Option<Instant> {
        self.opens.get_due_time().into_iter().chain(self.shares.get_due_time()).min()
    }

    /// Returns the first time after `now` at which a frame becomes due.
    pub fn get_next_frame_time(&self, now: Instant) -> Option<Instant> {
        self.opens.get_due_time().into_iter().chain(self.shares.get_due_time()).filter(|&time| time > now).min()
    }

    /// Returns the frames to send now, each with its receiver.
    pub fn take_due_frames(&mut self, context: &Context) -> Vec<(Destination, Frame)> {
        let shares =
            self.shares.sign_due_shares(context).into_iter().map(|(customer, share)| (customer, Frame::Share(share)));
        let mut frames = Vec::from_iter(shares.chain(self.opens.take_due_frames(context)));
        // No other voter makes up for a sole till's lost frame. A copy costs less than a retry with its answer.
        let backlog = (self.drained_at - context.now).min(COPIED_FRAME_INTERVAL * COPIED_BURST_COUNT);
        self.drained_at = context.now + backlog + COPIED_FRAME_INTERVAL * frames.len() as u32;
        let has_airtime = backlog < COPIED_FRAME_INTERVAL * COPIED_BURST_COUNT && context.backoff_factor <= 1.0;
        if context.ledger.roster().voters.len() == 1 && has_airtime {
            frames.extend_from_within(..);
        }
        frames
    }
}
