//! Finds out how far behind the node is, and fetches and verifies a checkpoint if gossip cannot close the distance.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_ledger::Ledger;
use huddle_link::{BlobId, Link, Recipient, Sender};
use huddle_store::{CertifiedState, Result, Store};
use huddle_types::{CertificateConflict, Height, Instant, Medium, PeerId, RosterPin};
use rand::RngExt;

use super::dictionary::DictionaryClient;
use super::offers::{Offers, Requirements};
use super::requester::Requester;
use super::transfer::{Failure, Transfer};
use super::trust::Trust;
use super::{SURVEY_DURATION, SURVEY_RESPONDER_COUNT};
use crate::context::Shared;
use crate::wire::{
    Digest, Offer, Progress, Query, ReplyBody, Request, Responders, prefers_checkpoint, to_milliseconds,
};
use crate::{Context, Message, Output};

/// The interval between requests while none was answered, and after an offer. Servers announce progress unasked.
const REQUEST_INTERVALS: (Duration, Duration) = (Duration::from_millis(230), Duration::from_millis(1000));
/// The interval between requests after this much time without success.
const SLOW_REQUEST_INTERVAL: Duration = Duration::from_millis(1500);
const SLOW_REQUEST_DELAY: Duration = Duration::from_secs(6);
/// How long the selected servers get to produce a checkpoint, or its signatures, before more servers are selected.
const SERVICE_TIMEOUT: Duration = Duration::from_secs(2);
/// Each of this many failures adds a quarter of that.
const MAX_DEADLINE_EXTENSION_COUNT: u32 = 10;
/// After this many failures a client no longer relies on a neighbor's survey, which the servers may have ignored.
const MAX_SHARED_SURVEY_COUNT: u32 = 3;
/// At most this many overheard requests in a row replace an own one, so that a flood cannot suppress it.
const MAX_SKIPPED_REQUEST_COUNT: u32 = 12;
const MAX_COUNTED_CLIENTS: usize = 24;
/// With more other clients, one shared transfer of all signatures is cheaper than a query by each.
const MAX_UNCROWDED_COUNT: usize = 3;
/// An offer that arrives sooner after the start waited in the socket while the process was suspended.
const MIN_OFFER_DELAY: Duration = Duration::from_millis(15);
/// How long the client collects offers before it concludes that it is close.
const CLOSE_DELAY: Duration = Duration::from_millis(80);
/// An offer of a larger state is more likely forged than needed. The limit grows by this much per second.
const INITIAL_MAX_STATE_BYTES: usize = 128 * 1024;

pub(crate) struct CheckpointClient {
    start_time: Instant,
    pub buffer_start: Instant,
    pub needs_checkpoint: bool,
    prefers_checkpoint: bool,
    /// Up to [`MAX_COUNTED_CLIENTS`] neighbors that are catching up too.
    pub other_clients: BTreeSet<PeerId>,
    /// The count of the last request that was not a survey.
    responder_count: u8,
    /// When this client or a neighbor last selected all members.
    last_survey_time: Option<Instant>,
    is_survey_due: bool,
    request_time: Instant,
    /// Multiplies the intervals, so that simultaneous clients overhear one request instead of all sending one.
    interval_factor: f64,
    /// Whether the last request has had no offer from a member that is up to date.
    is_unanswered: bool,
    skipped_request_count: u32,
    offers: Offers,
    /// The client decides nothing before this time, so that it has several offers to compare.
    survey_end: Option<Instant>,
    first_offer_time: Option<Instant>,
    failure_count: u32,
    transfer: Option<Transfer>,
    /// When the client surveys other servers, unless a fetch is in progress.
    transfer_deadline: Instant,
    trust: Trust,
    dictionary: DictionaryClient,
    /// Where this node was when an earlier client left the remaining blocks to gossip.
    pub replay_start: Option<Progress>,
}

impl CheckpointClient {
    pub fn new(now: Instant, buffer_start: Instant, pin: RosterPin, shared: &Shared) -> Self {
        Self {
            start_time: now,
            buffer_start,
            needs_checkpoint: false,
            prefers_checkpoint: false,
            other_clients: BTreeSet::new(),
            responder_count: shared.initial_responder_count,
            last_survey_time: None,
            is_survey_due: false,
            request_time: now,
            interval_factor: 1.0,
            is_unanswered: false,
            skipped_request_count: 0,
            offers: Offers::default(),
            survey_end: None,
            first_offer_time: None,
            failure_count: 0,
            transfer: None,
            transfer_deadline: now + SERVICE_TIMEOUT,
            trust: Trust::new(pin),
            dictionary: DictionaryClient::default(),
            replay_start: None,
        }
    }

    /// Makes the client avoid `suspects` while other peers answer, and until its first survey.
    pub fn set_suspects(&mut self, suspects: BTreeSet<PeerId>) {
        self.offers.suspects = suspects;
    }

    /// Returns the peers that offer the checkpoint in transfer.
    pub fn list_sources(&self) -> BTreeSet<PeerId> {
        let sources = self.transfer.iter().flat_map(|transfer| self.offers.list_sources(transfer.digest));
        sources.map(|(sender, _)| sender.peer).collect()
    }

    fn create_request(&self, context: &Context, responder_count: u8) -> Request {
        Request {
            responder_count,
            dictionary: self.dictionary.compute_id(context),
            // A server with a smaller roster could judge this node to be close, and offer nothing.
            progress: context
                .ledger
                .map(Progress::from_ledger)
                .filter(|&own| !self.needs_checkpoint && !self.has_replay_failed(own)),
            min_epoch: self.trust.get_epoch(),
            buffered_ms: to_milliseconds(context.now - self.buffer_start),
        }
    }

    /// Skips the next own request if `other` asks for at least as much, since the offers go to all neighbors.
    pub fn handle_overheard_request(&mut self, context: &Context, peer: PeerId, other: Request) {
        if self.other_clients.len() < MAX_COUNTED_CLIENTS {
            self.other_clients.insert(peer);
        }
        if other.responder_count == Responders::MAX_COUNT && self.failure_count <= MAX_SHARED_SURVEY_COUNT {
            self.last_survey_time = Some(context.now);
        }
        let is_equivalent = other.progress.map(|progress| progress.epoch)
            <= context.ledger.map(|ledger| ledger.roster().epoch)
            && other.buffered_ms <= to_milliseconds(context.now - self.buffer_start + REQUEST_INTERVALS.0);
        let is_replaced = if self.is_unanswered {
            // On unicast media the offers go only to the requesters.
            is_equivalent && other.responder_count >= self.responder_count && context.link.is_broadcast()
        } else {
            is_equivalent || self.transfer.is_some()
        };
        if is_replaced && !self.is_survey_due && self.skipped_request_count < MAX_SKIPPED_REQUEST_COUNT {
            let interval = if self.is_unanswered { REQUEST_INTERVALS.0 } else { REQUEST_INTERVALS.1 };
            let time = context.now + context.scale_duration(interval).mul_f64(self.interval_factor);
            self.skipped_request_count += u32::from(time - self.request_time > interval / 2);
            self.request_time = self.request_time.max(time);
        }
    }

    pub fn handle_offer(&mut self, now: Instant, sender: Sender, offer: Offer) {
        let is_catching_up = offer.is_catching_up;
        if now - self.start_time >= MIN_OFFER_DELAY && self.offers.insert_offer(now, sender, offer) {
            self.first_offer_time.get_or_insert(now);
            if !is_catching_up && std::mem::take(&mut self.is_unanswered) {
                self.request_time += (REQUEST_INTERVALS.1 - REQUEST_INTERVALS.0).mul_f64(self.interval_factor);
            }
        }
    }

    pub fn handle_overheard_query(&mut self, now: Instant, responders: Responders, query: &Query) {
        self.iter_requesters().for_each(|requester| requester.handle_overheard_query(now, responders, query));
    }

    pub fn handle_reply(&mut self, now: Instant, sender: Sender, digest: Digest, body: &ReplyBody) {
        self.iter_requesters().for_each(|requester| requester.handle_reply(now, sender, digest, body));
    }

    fn iter_requesters(&mut self) -> impl Iterator<Item = &mut Requester> {
        let collector = self.transfer.as_mut().map(|transfer| &mut transfer.collector.requester);
        [&mut self.trust.requester, &mut self.dictionary.requester].into_iter().chain(collector)
    }

    /// `bytes` is `None` if the fetch failed.
    pub fn handle_blob(&mut self, context: &mut Context, shared: &mut Shared, id: BlobId, bytes: Option<&[u8]>) {
        self.iter_requesters().for_each(|requester| requester.handle_blob(context.now, id, bytes));
        if let Some(transfer) = self.transfer.as_mut().filter(|transfer| transfer.is_fetching()) {
            let result = transfer.handle_blob(context, shared, id, bytes);
            self.extend_deadline(context);
            result.unwrap_or_else(|failure| self.handle_failure(context, shared, failure));
        }
    }

    fn extend_deadline(&mut self, context: &Context) {
        let timeout = SERVICE_TIMEOUT / 4 * (3 + self.failure_count.min(MAX_DEADLINE_EXTENSION_COUNT));
        self.transfer_deadline = context.now + context.scale_duration(timeout);
    }

    fn handle_failure(&mut self, context: &mut Context, shared: &mut Shared, failure: Failure) {
        let (Failure::Forged(peer) | Failure::Undelivered(peer)) = failure;
        let is_forged = matches!(failure, Failure::Forged(_));
        tracing::debug!(?peer, is_forged, "excluding a checkpoint server");
        shared.statistics.rejected_count += u64::from(is_forged);
        self.offers.exclude_peer(peer);
        if self.transfer.as_ref().is_some_and(|transfer| self.offers.list_sources(transfer.digest).is_empty()) {
            self.abandon_transfer(context.link);
        }
        // The usual cause of a first timeout is a server that left, and the other offers are still good.
        if is_forged || self.failure_count > 0 {
            self.start_survey(context);
        } else {
            (self.failure_count, self.request_time) = (1, context.now);
            // Requests are rare there, and the excluded peer may be the only server. It is readmitted at the largest count.
            if shared.medium == Medium::SharedUnicast && self.transfer.is_none() {
                self.responder_count = Responders::MAX_COUNT;
                self.is_unanswered = true;
            }
        }
    }

    fn start_survey(&mut self, context: &Context) {
        self.failure_count += 1;
        self.offers.suspects.clear();
        self.is_survey_due = true;
        self.extend_deadline(context);
        self.request_time = context.now;
        self.survey_end = Some(context.now + context.scale_duration(SURVEY_DURATION));
    }

    fn abandon_transfer(&mut self, link: &mut Link) {
        if let Some(transfer) = self.transfer.take() {
            transfer.cancel_fetches(link);
        }
    }

    pub fn cancel_fetches(&mut self, link: &mut Link) {
        self.abandon_transfer(link);
        self.iter_requesters().for_each(|requester| requester.cancel_query(link));
    }

    /// Does what is due, and returns the output with which catch-up ends.
    pub fn advance(&mut self, context: &mut Context, shared: &mut Shared) -> Result<Option<Output>> {
        self.offers.remove_expired(context.now);
        self.transfer_deadline = self.transfer_deadline.max(self.start_time + context.scale_duration(SERVICE_TIMEOUT));
        let is_voter = context.ledger.is_some_and(|ledger| ledger.roster().find_voter_by_key(&shared.key).is_some());
        self.prefers_checkpoint = prefers_checkpoint(context.link, is_voter, self.start_time - self.buffer_start);
        self.collect_signatures(context, shared);
        self.advance_dictionary(context, shared);
        // Gossip may have overtaken the checkpoint meanwhile.
        let own_height = context.ledger.map(get_obsolete_height);
        if self.transfer.as_ref().is_some_and(|transfer| Some(transfer.height) <= own_height) {
            self.abandon_transfer(context.link);
        }
        if self.survey_end.take_if(|time| *time <= context.now).is_some() {
            let choice = self.offers.choose_checkpoint(&self.get_requirements(context));
            if self.transfer.as_ref().is_some_and(|transfer| Some((transfer.digest, transfer.height)) != choice) {
                self.abandon_transfer(context.link);
            }
        }
        let progress = self.list_peer_progress(context);
        let peer = progress.get(progress.len() / 2).copied();
        // After a partition many peers are equally far behind. Later the median counts, since the furthest may lie.
        let is_early = context.now - self.start_time < SERVICE_TIMEOUT;
        let furthest = if is_early { progress.last().copied() } else { peer };
        self.needs_checkpoint = peer.is_some_and(|peer| !self.is_close(context, peer));
        if self.survey_end.is_none() {
            if let Some(peer) = peer.filter(|_| furthest.is_some_and(|furthest| self.is_close(context, furthest))) {
                let decision_time = self.first_offer_time.unwrap_or(context.now) + CLOSE_DELAY;
                if decision_time <= context.now {
                    self.replay_start =
                        context.ledger.map(Progress::from_ledger).filter(|own| own.height < peer.height);
                    return Ok(Some(Output::Close { log_length: peer.log_length }));
                }
                self.survey_end = Some(decision_time);
            } else {
                self.advance_transfer(context, shared);
            }
        }
        let output = self.verify_transfer(context, shared, peer)?;
        if output.is_none() && self.request_time <= context.now {
            self.send_request(context, shared);
        }
        Ok(output)
    }

    fn list_peer_progress(&self, context: &Context) -> Vec<Progress> {
        let progress = self.offers.list_progress(false);
        // When a whole group restarts, every member is catching up.
        let is_everyone_selected = context.ledger.is_some_and(|ledger| {
            usize::from(self.responder_count) >= ledger.roster().voters.len().min(SURVEY_RESPONDER_COUNT.into())
        });
        if progress.is_empty() && is_everyone_selected { self.offers.list_progress(true) } else { progress }
    }

    /// Peers drop the events below their certified checkpoint when they restart, however close a member is.
    fn has_replay_failed(&self, own: Progress) -> bool {
        self.replay_start.is_some_and(|start| start.height == own.height)
    }

    fn is_close(&self, context: &Context, peer: Progress) -> bool {
        self.transfer.is_none()
            && context.ledger.is_some_and(|ledger| {
                // A stalled group makes no checkpoint, but its members hold all events above their certified one.
                let own = Progress::from_ledger(ledger);
                let needs_checkpoint = own.is_far_behind(peer, ledger.roster().voters.len(), self.prefers_checkpoint)
                    || self.has_replay_failed(own) && peer.height > own.height;
                !needs_checkpoint
                    || (self.offers.is_group_stalled() && !self.offers.has_certified_above(get_obsolete_height(ledger)))
            })
    }

    fn get_requirements(&self, context: &Context) -> Requirements {
        let elapsed_s = (context.now - self.start_time).as_secs() as usize;
        Requirements {
            own_height: context.ledger.map(get_obsolete_height),
            min_epoch: self.trust.get_min_checkpoint_epoch(),
            buffer_start: self.buffer_start,
            max_state_bytes: INITIAL_MAX_STATE_BYTES.saturating_mul(1 + elapsed_s),
            needs_support: self.failure_count > 0,
            has_waited: context.now - self.start_time >= REQUEST_INTERVALS.0,
        }
    }

    fn get_survey_deadline(&self) -> Option<Instant> {
        let is_waiting = self.survey_end.is_none()
            && !self.transfer.as_ref().is_some_and(Transfer::is_fetching)
            && !self.trust.requester.is_fetching();
        is_waiting.then(|| self.transfer_deadline + SERVICE_TIMEOUT.mul_f64(self.interval_factor - 1.0))
    }

    fn advance_transfer(&mut self, context: &mut Context, shared: &mut Shared) {
        let is_endorsed = self.is_transfer_endorsed();
        if is_endorsed && self.transfer.as_ref().is_some_and(|transfer| transfer.get_certified_state().is_some()) {
            return;
        }
        if self.get_survey_deadline().is_some_and(|deadline| deadline <= context.now) {
            // No chain leads to a roster that a peer invented. Any other transfer continues if the survey supports it.
            let is_unendorsed =
                !is_endorsed && self.transfer.as_ref().is_some_and(|transfer| transfer.certificate.is_some());
            return if is_unendorsed { self.reject_transfer(context, shared) } else { self.start_survey(context) };
        }
        let requirements = self.get_requirements(context);
        // Servers stop offering an old checkpoint, perhaps before they have encoded it for this client's dictionary.
        if self.transfer.as_ref().is_some_and(|transfer| {
            transfer.lacks_state_source() && self.offers.list_sources(transfer.digest).is_empty()
        }) {
            self.abandon_transfer(context.link);
        }
        if self.transfer.is_none()
            && let Some((digest, height)) = self.offers.choose_checkpoint(&requirements)
        {
            self.transfer = Some(Transfer::new(digest, height));
            self.extend_deadline(context);
        }
        if let Err(failure) = self.start_fetches(context, shared, requirements.max_state_bytes) {
            self.handle_failure(context, shared, failure);
        }
    }

    fn start_fetches(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        max_state_bytes: usize,
    ) -> std::result::Result<(), Failure> {
        let Some(transfer) = &mut self.transfer else { return Ok(()) };
        transfer.start_fetches(context, &self.offers, &self.dictionary, max_state_bytes)?;
        self.collect_signatures(context, shared);
        let is_endorsed = self.is_transfer_endorsed();
        self.transfer.iter_mut().filter(|_| !is_endorsed).try_for_each(|transfer| transfer.fetch_signatures(context))
    }

    fn advance_dictionary(&mut self, context: &mut Context, shared: &mut Shared) {
        let was_querying = self.dictionary.requester.has_query();
        self.dictionary.advance(context, shared);
        let is_waiting = self.transfer.as_ref().is_some_and(Transfer::lacks_state_source);
        if was_querying && !self.dictionary.requester.has_query() && is_waiting {
            // The request is sent only if the dictionary matches no offer, since nothing is being fetched then.
            self.request_time = context.now;
        } else if is_waiting && !was_querying && !self.is_unanswered && self.failure_count == 0 {
            self.request_time = self.request_time.min(context.now + context.scale_duration(REQUEST_INTERVALS.0));
        }
    }

    fn collect_signatures(&mut self, context: &mut Context, shared: &mut Shared) {
        if let Some(transfer) = &mut self.transfer {
            transfer.collect_signatures(
                context,
                shared,
                &mut self.trust,
                self.other_clients.len() > MAX_UNCROWDED_COUNT,
            );
        }
    }

    fn is_transfer_endorsed(&mut self) -> bool {
        let certificate = self.transfer.as_ref().and_then(|transfer| transfer.certificate.as_ref());
        certificate.is_some_and(|certificate| self.trust.check_endorsement(certificate))
    }

    fn verify_transfer(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        peer: Option<Progress>,
    ) -> Result<Option<Output>> {
        let certified = self.transfer.as_ref().and_then(Transfer::get_certified_state);
        let signed = certified.as_ref();
        let unendorsed = signed.filter(|signed| !self.trust.check_endorsement(&signed.certificate));
        let target_epoch = unendorsed.map(|signed| signed.certificate.checkpoint.roster.epoch);
        if signed.is_none() || target_epoch.is_some() {
            // Further signatures, if any are being fetched, may make a chain unnecessary.
            let target_epoch = target_epoch.filter(|_| !self.transfer.as_ref().is_some_and(Transfer::is_fetching));
            let trusted_epoch = self.trust.get_epoch();
            self.trust.advance(context, shared, peer.map(|peer| peer.epoch), target_epoch)?;
            if self.trust.get_epoch() > trusted_epoch {
                self.transfer_deadline = self.transfer_deadline.max(context.now + SERVICE_TIMEOUT);
            }
        }
        let Some(signed) = signed else { return Ok(None) };
        let checkpoint = &signed.certificate.checkpoint;
        let is_endorsed = self.trust.check_endorsement(&signed.certificate);
        if is_endorsed && let Some(conflict) = find_conflict(context.store, shared, signed) {
            return Ok(Some(Output::Conflict(Box::new(conflict))));
        }
        let is_obsolete = !is_endorsed && checkpoint.roster.epoch < self.trust.get_epoch()
            || context.ledger.is_some_and(|ledger| get_obsolete_height(ledger) >= checkpoint.height);
        if is_obsolete {
            self.abandon_transfer(context.link);
        } else if is_endorsed && let Some(output) = restore_ledger(shared, signed) {
            return Ok(Some(output));
        } else if is_endorsed || checkpoint.roster.epoch == self.trust.get_epoch() {
            self.reject_transfer(context, shared);
        }
        Ok(None)
    }

    /// Excludes every peer that offers the transferred checkpoint.
    fn reject_transfer(&mut self, context: &mut Context, shared: &mut Shared) {
        shared.statistics.rejected_count += 1;
        for (sender, _) in
            self.transfer.iter().flat_map(|transfer| self.offers.list_sources(transfer.digest)).collect::<Vec<_>>()
        {
            self.offers.exclude_peer(sender.peer);
        }
        self.abandon_transfer(context.link);
        self.start_survey(context);
    }

    fn send_request(&mut self, context: &Context, shared: &mut Shared) {
        let elapsed = context.now - self.start_time;
        let is_survey = std::mem::take(&mut self.is_survey_due)
            && self.last_survey_time.is_none_or(|time| context.now - time >= SERVICE_TIMEOUT / 2);
        if is_survey {
            self.last_survey_time = Some(context.now);
        } else if self.transfer.as_ref().is_some_and(|each| each.is_fetching() || each.collector.requester.has_query())
        {
            self.request_time = context.now + REQUEST_INTERVALS.0;
            return;
        } else if !self.is_unanswered {
            // Over several hops, the few voters in range may all have high ranks.
            let divisor =
                if context.link.is_broadcast() && self.offers.count_senders() < shared.initial_responder_count.into() {
                    1
                } else {
                    2
                };
            self.responder_count =
                (self.responder_count / divisor).max(shared.initial_responder_count << self.failure_count.min(2));
        } else if self.responder_count < Responders::MAX_COUNT {
            self.responder_count = self.responder_count.saturating_mul(2).min(Responders::MAX_COUNT);
        } else {
            self.offers.readmit_peers();
        }
        let responder_count = if is_survey { Responders::MAX_COUNT } else { self.responder_count };
        (self.is_unanswered, self.skipped_request_count) = (true, 0);
        let interval = match context.scale_duration(REQUEST_INTERVALS.0) {
            interval if elapsed < SLOW_REQUEST_DELAY => interval,
            // A few requests cost little on any channel, and offers would expire between rarer ones.
            interval if context.link.is_broadcast() && self.other_clients.len() <= MAX_UNCROWDED_COUNT => {
                interval.max(SLOW_REQUEST_INTERVAL)
            }
            _ => context.scale_duration(SLOW_REQUEST_INTERVAL),
        };
        self.interval_factor = shared.rng.random_range(1.0..1.5);
        let crowd_factor = 1.0 + self.other_clients.len() as f64 / MAX_COUNTED_CLIENTS as f64;
        self.request_time = context.now + interval.mul_f64(self.interval_factor * crowd_factor);
        shared.send_message(Recipient::Neighbors, Message::Request(self.create_request(context, responder_count)));
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let signature_time = self.transfer.as_ref().and_then(|transfer| transfer.collector.requester.poll_timeout());
        [
            Some(self.request_time),
            signature_time,
            self.dictionary.requester.poll_timeout(),
            self.survey_end,
            self.get_survey_deadline(),
            self.trust.requester.poll_timeout(),
        ]
        .into_iter()
        .flatten()
        .min()
    }
}

fn find_conflict(store: &Store, shared: &Shared, certified: &CertifiedState) -> Option<CertificateConflict> {
    let stored = &store.get_certified_state()?.certificate;
    let certificates = || [stored.clone(), certified.certificate.clone()];
    (stored.checkpoint.conflicts_with(&certified.certificate.checkpoint))
        .then(|| CertificateConflict { group: shared.group, certificates: certificates() })
}

fn restore_ledger(shared: &mut Shared, certified: &CertifiedState) -> Option<Output> {
    let checkpoint = &certified.certificate.checkpoint;
    let ledger =
        Ledger::from_snapshot(shared.genesis.clone(), checkpoint, &certified.state.snapshot, shared.verifier.clone())
            .inspect_err(|error| tracing::warn!(%error, height = checkpoint.height, "refused a certified snapshot"))
            .ok()?;
    let (snapshot_bytes, anchor_bytes) = (certified.state.snapshot.len(), certified.state.anchors.len());
    tracing::debug!(height = checkpoint.height, snapshot_bytes, anchor_bytes, "verified a checkpoint");
    shared.statistics.restored_count += 1;
    Some(Output::Restored(Box::new(ledger), Box::new(certified.clone())))
}

/// Returns the height up to which `ledger` needs no checkpoint. A closed group no longer gossips, so the certificate of
/// a pending closing checkpoint may be available only by fetching that checkpoint.
fn get_obsolete_height(ledger: &Ledger) -> Height {
    let closing = ledger.get_pending_checkpoint().filter(|checkpoint| checkpoint.is_closing);
    closing.map_or(ledger.height(), |checkpoint| checkpoint.height.saturating_sub(1))
}
