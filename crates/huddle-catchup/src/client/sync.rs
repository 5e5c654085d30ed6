//! Asks the neighbors for whatever this member lacks, until it is level with one and no longer stalled.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use huddle_ledger::Ledger;
use huddle_link::blob::Symbol;
use huddle_link::{MemberId, Sender};
use huddle_store::Result;
use huddle_types::{Event, EventId, EventRef, Hash, Height, Instant, PeerId, RosterPin, VoterId};

use super::assembly::{Assembly, Restored};
use super::exchange::{Exchange, HEIGHT_TOLERANCE, Source, push_bounded};
use crate::context::{SYNCING_NEIGHBOR_TIMEOUT, Shared};
use crate::journal::is_obsolete;
use crate::segment::MAX_SEGMENT_LENGTH;
use crate::wire::{Offer, Piece, Request, Segment, Slot, Subject, Summary, SyncState};
use crate::{Context, Output};

/// While a stalled member is told that it lacks nothing, one in this many requests is strict. Only those reveal forks.
const PROBES_PER_STRICT_PROBE: u32 = 4;
/// After this long without a frame, the member may have been out of range.
const CONTACT_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct SyncClient {
    pub exchange: Exchange,
    assembly: Assembly,
    /// The member has presumably overheard the group since this time.
    buffer_start: Instant,
    last_frame_at: Instant,
    hears_few_voters: bool,
    /// The height that a neighbor claimed in this attempt.
    target_height: Option<Height>,
    has_reached_target: bool,
    is_far_behind: bool,
    probe_count: u32,
    /// The height of the last restored checkpoint, until the attempt ends.
    restored_height: Option<Height>,
    /// The decoded events that wait for their turn or for their voter's admission.
    unverified: VecDeque<(Event, Source)>,
    /// The hashes of the decoded events, which later segments omit.
    hashes: BTreeMap<EventId, Hash>,
    /// Whether a piece or a block may have made a segment decodable.
    has_input: bool,
    last_event: Option<EventRef>,
    /// The height when an event last counted as progress.
    progress_height: Height,
    /// The members whose last request was for a block, each with its time.
    returning_neighbors: VecDeque<(Instant, MemberId)>,
}

impl SyncClient {
    pub fn new(pin: RosterPin) -> Self {
        Self {
            exchange: Exchange::new(Slot::Sync),
            assembly: Assembly::new(pin),
            buffer_start: Instant::default(),
            last_frame_at: Instant::default(),
            hears_few_voters: false,
            target_height: None,
            has_reached_target: false,
            is_far_behind: false,
            probe_count: 0,
            restored_height: None,
            unverified: VecDeque::new(),
            hashes: BTreeMap::new(),
            has_input: false,
            last_event: None,
            progress_height: 0,
            returning_neighbors: VecDeque::new(),
        }
    }

    pub fn start(&mut self, now: Instant) {
        self.exchange.start(now, &Subject::Sync(SyncState::default()));
        (self.buffer_start, self.target_height, self.has_reached_target, self.probe_count) = (now, None, false, 0);
    }

    pub fn stop(&mut self, shared: &mut Shared) {
        self.exchange.stop(shared);
        self.exchange.record_success();
        self.assembly.clear();
        (self.unverified, self.hashes, self.is_far_behind) = Default::default();
    }

    pub fn is_active(&self) -> bool {
        self.exchange.is_active()
    }

    pub fn is_far_behind(&self) -> bool {
        self.is_far_behind
    }

    pub fn count_returning_neighbors(&self, now: Instant) -> usize {
        self.returning_neighbors.iter().filter(|&&(time, _)| now - time < SYNCING_NEIGHBOR_TIMEOUT).count()
    }

    pub fn is_receiving(&self) -> bool {
        self.is_active() && self.exchange.has_server() && !self.exchange.has_failed() && !self.has_reached_target
    }

    pub fn handle_frame(&mut self, now: Instant, hears_few_voters: bool) {
        self.hears_few_voters = hears_few_voters;
        if now - std::mem::replace(&mut self.last_frame_at, now) > CONTACT_TIMEOUT && !self.exchange.has_server() {
            self.buffer_start = now;
        }
        self.exchange.handle_frame(now);
    }

    /// Relies on a neighbor's request if it would get the same answer.
    pub fn handle_overheard_request(
        &mut self,
        context: &Context,
        shared: &mut Shared,
        sender: Sender,
        request: &Request,
    ) {
        let (true, Some(Subject::Sync(other))) = (shared.is_broadcast(), &request.subject) else { return };
        let known_height = context.ledger.map(Ledger::height).max(self.target_height.filter(|_| self.is_active()));
        if other.summary.as_ref().is_some_and(|summary| Some(summary.height) < known_height) {
            self.returning_neighbors.retain(|(_, member)| *member != sender.member);
            push_bounded(&mut self.returning_neighbors, (context.now, sender.member));
        }
        let is_voter = context.ledger.is_some_and(|ledger| ledger.roster().find_voter_by_key(&shared.key).is_some());
        let is_same = |other: &Summary| {
            let own = shared.journal.build_summary(false);
            own.height == other.height && (own.live_counts == other.live_counts || !is_voter)
        };
        let is_probing =
            self.is_active() && self.has_reached_target && !self.exchange.has_server() && !self.exchange.is_strict();
        if is_probing && other.summary.as_ref().is_some_and(is_same) {
            self.exchange.skip_request(context, shared);
        }
    }

    pub fn handle_offer(&mut self, context: &Context, shared: &mut Shared, sender: Sender, offer: &Offer) {
        if !self.exchange.handle_offer(context, shared, sender, offer) {
            return;
        }
        let is_addressed = offer.find_serial(MemberId::from(&shared.key)).is_some();
        let is_ahead = context.ledger.is_none_or(|ledger| offer.height > ledger.height() + HEIGHT_TOLERANCE);
        if is_addressed || is_ahead {
            // The first claim counts, or the target would move with the group. A lower one ends a false claim.
            let replaces = |target: Height| match self.exchange.is_strict() || !offer.has_data {
                true => offer.height < target,
                false => is_ahead && context.ledger.is_some_and(|ledger| ledger.height() >= target),
            };
            self.target_height = self.target_height.filter(|&target| !replaces(target)).or(Some(offer.height));
        }
        if !is_addressed
            && !self.exchange.has_server()
            && context.ledger.is_some_and(|ledger| offer.height > ledger.height())
        {
            if is_ahead {
                self.exchange.record_progress(context);
            }
            self.exchange.advance_request(context, shared);
        } else if is_addressed && !offer.has_data {
            self.handle_empty_offer(context, sender, offer.height);
        }
    }

    /// A server has nothing for the time before the buffer, so the buffer must be incomplete or the group stalled.
    fn handle_empty_offer(&mut self, context: &Context, sender: Sender, offered_height: Height) {
        let is_below_by = |count| context.ledger.is_none_or(|ledger| ledger.height() + count < offered_height);
        let (is_below, is_far_below) = (is_below_by(0), is_below_by(4 * HEIGHT_TOLERANCE));
        if self.exchange.is_served_by_other(sender) {
            return;
        }
        self.buffer_start = context.now;
        self.exchange.end_attempt();
        self.check_anchors(context, is_far_below);
        self.probe_count += 1;
        if self.probe_count.is_multiple_of(PROBES_PER_STRICT_PROBE) {
            self.exchange.require_strict_request();
        } else if self.assembly.has_segment() || is_below && self.assembly.iter_tags().next().is_some() {
            // The server counts on pieces that this member cannot use.
            self.fail_attempt(context.now);
        } else {
            self.exchange.record_success();
        }
    }

    /// Avoids the source of the last checkpoint's anchors if no block has followed it, although the group `is_ahead`.
    fn check_anchors(&mut self, context: &Context, is_ahead: bool) {
        let is_unfollowed = self.restored_height.take() == context.ledger.map(Ledger::height);
        if let Some(source) = self.assembly.anchor_source.take().filter(|_| is_unfollowed && is_ahead) {
            self.exchange.avoid_source(source);
        }
    }

    fn fail_attempt(&mut self, now: Instant) {
        self.exchange.fail_attempt(now, false);
        self.forget_attempt(now);
    }

    fn forget_attempt(&mut self, now: Instant) {
        self.assembly.clear_pieces();
        (self.buffer_start, self.target_height) = (now, None);
        (self.unverified, self.hashes) = Default::default();
    }

    pub fn handle_symbol(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        peer: PeerId,
        symbol: &Symbol,
    ) -> Result<Option<Restored>> {
        let mut may_complete_checkpoint = false;
        for (tag, piece, source) in self.exchange.handle_symbol(context, shared, peer, symbol) {
            self.has_input = true;
            may_complete_checkpoint |= !matches!(piece, Piece::Segment(_));
            match piece {
                Piece::Chain(pinned, chain) => match self.assembly.follow_chain(context, shared, pinned, chain)? {
                    Some(true) => self.exchange.record_progress(context),
                    Some(false) => {}
                    None => self.exchange.blame_source(shared, source),
                },
                piece => self.assembly.insert_piece(tag, piece, source),
            }
        }
        let restored =
            may_complete_checkpoint.then(|| self.assembly.assemble_checkpoint(context, shared, &mut self.exchange));
        let restored = restored.flatten();
        if let Some((ledger, ..)) = &restored {
            self.exchange.record_progress(context);
            self.restored_height = Some(ledger.height());
            self.target_height.get_or_insert(ledger.height());
        }
        Ok(restored)
    }

    pub fn poll_event(&mut self, context: &Context, shared: &mut Shared) -> Option<(Arc<Event>, Option<VoterId>)> {
        let ledger = context.ledger.filter(|_| self.has_input)?;
        // An event that consensus refuses is no progress.
        if self.last_event.take().is_some_and(|event| shared.journal.is_live(&event) || is_obsolete(ledger, event.id)) {
            match std::mem::replace(&mut self.progress_height, ledger.height()) < ledger.height() {
                true => self.exchange.record_progress(context),
                false => self.exchange.record_event(context),
            }
        }
        loop {
            let Some(index) = self.unverified.iter().position(|(event, _)| event.id().voter < ledger.next_voter_id())
            else {
                self.has_input = self.decode_segment(ledger, shared);
                if self.has_input {
                    continue;
                }
                return None;
            };
            let (event, source) = self.unverified.remove(index)?;
            let is_new = !is_obsolete(ledger, event.id()) && !shared.journal.is_live(&event.to_ref());
            let Some(voter) = ledger.roster().find_voter(event.id().voter).filter(|_| is_new) else { continue };
            match Event::verify(
                &shared.group,
                event.body().clone(),
                event.signed_header().signature,
                &voter.key,
                &*shared.verifier,
            ) {
                Ok(event) => {
                    shared.statistics.synced_event_count += 1;
                    self.last_event = Some(event.to_ref());
                    let server = source.signer.and_then(|key| ledger.roster().find_voter_by_key(&key));
                    return Some((Arc::new(event), server.map(|server| server.id)));
                }
                // Without whole hashes, an honest server's event fails too if this member holds another side of a fork.
                Err(_) if source.signer.is_none() && !self.exchange.is_strict() => {
                    self.exchange.fail_attempt(context.now, true)
                }
                Err(_) => self.exchange.blame_source(shared, source),
            }
            self.unverified.retain(|(_, other)| *other != source);
            self.hashes.clear();
        }
    }

    /// Queues the events of a segment whose parents have come. Returns false if there is none.
    fn decode_segment(&mut self, ledger: &Ledger, shared: &Shared) -> bool {
        let journal_hashes = std::cell::LazyCell::new(|| shared.journal.collect_hashes());
        let find_hash = |id| self.hashes.get(&id).or_else(|| journal_hashes.get(&id)).copied();
        // A dishonest voter can cite an event that does not exist, so a parent is awaited only while blobs arrive.
        let awaits_parents = self.exchange.has_partial_blobs();
        let decode = |segment: &Segment| {
            let is_missing = |id| !is_obsolete(ledger, id) && find_hash(id).is_none();
            let is_early = segment.min_height > ledger.height()
                || awaits_parents && segment.iter_external_parents().any(is_missing);
            if is_early { None } else { segment.decode(&shared.group, find_hash) }
        };
        let Some((events, source)) = self.assembly.take_segment(decode) else { return false };
        if self.hashes.len() > 8 * MAX_SEGMENT_LENGTH {
            self.hashes.clear();
        }
        self.hashes.extend(events.iter().map(|event| (event.id(), event.hash())));
        self.unverified.truncate(MAX_SEGMENT_LENGTH);
        self.unverified.extend(events.into_iter().map(|event| (event, source)));
        true
    }

    pub fn advance(&mut self, context: &Context, shared: &mut Shared) {
        if !self.is_active() {
            return;
        }
        if self.exchange.check_deadline(context.now) {
            self.check_anchors(context, true);
            self.forget_attempt(context.now);
        }
        self.has_input = true;
        let height = context.ledger.map(|ledger| if ledger.is_closed() { Height::MAX } else { ledger.height() });
        if let Some(ledger) = context.ledger.filter(|_| self.target_height.is_some() && height >= self.target_height) {
            if !std::mem::replace(&mut self.has_reached_target, true) {
                shared.outputs.push_back(Output::Close { log_length: ledger.log().length() });
            }
            // A checkpoint alone may be too old for the buffer.
            if !context.is_stalled && self.restored_height != height {
                return self.stop(shared);
            }
        }
        let is_far_below =
            |target: Height| height.is_none_or(|height| target > height.saturating_add(HEIGHT_TOLERANCE));
        self.is_far_behind =
            !self.exchange.is_strict() && self.exchange.has_server() && self.target_height.is_some_and(is_far_below);
        if self.exchange.is_request_due(context.now) {
            self.send_request(context, shared);
        }
    }

    fn send_request(&mut self, context: &Context, shared: &mut Shared) {
        let is_in_range = self.probe_count == 0 && context.now - self.last_frame_at < context.round_trip;
        if !shared.is_broadcast() || self.hears_few_voters || !self.exchange.has_server() && !is_in_range {
            self.buffer_start = context.now;
        }
        self.assembly.remove_unusable_anchors(&mut self.exchange);
        let (trusted_epoch, needs_roster) = self.assembly.update_trust(context.ledger);
        let state = SyncState {
            summary: context.ledger.map(|_| shared.journal.build_summary(self.exchange.is_strict())),
            trusted_epoch,
            needs_roster,
            chunk_tags: self.assembly.build_dictionary(context.ledger).list_tags(),
            buffered_ms: (context.now - self.buffer_start).as_millis().try_into().unwrap_or(u32::MAX),
        };
        self.exchange.send_request(context, shared, Subject::Sync(state), self.assembly.iter_tags());
    }
}
