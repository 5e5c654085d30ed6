//! The event pool: verifies received events in dependency order, and tracks which events are missing.

mod anchors;
mod backoff;
mod deadlock;
mod forks;
mod missing;
mod orphans;
mod resolve;
mod table;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use huddle_types::{
    Event, EventId, ForkProof, GroupId, Instant, PeerId, Sequence, SignedHeader, Verifier, VoterId, codec,
};
use rand::Rng;
use rand::seq::IteratorRandom;

pub(crate) use missing::Gap;
pub(crate) use orphans::Origin;
pub(crate) use table::Table;

use crate::peers::Peers;
use crate::wire::{CompactEvent, Detail, ExplicitEvent, ParentHint, WireError, expand_sequence};
use forks::Forks;
use missing::Missing;
use orphans::{Orphan, Orphans};
use resolve::{Unresolved, WireEvent};

/// A checkpoint costs about as much airtime as replaying this many events.
const MAX_REPLAYED_EVENTS: usize = 1280;
/// Further sides of a fork are accepted only on this node's own request.
const MAX_UNREQUESTED_SIDES: usize = 2;
const BLOCKED_TIMEOUT: Duration = Duration::from_secs(5);
const FAR_AHEAD_WINDOW: Duration = Duration::from_millis(1500);
const MAX_BLOCKED_REQUEST_COUNT: usize = 3;
const MAX_UNVERIFIED_ATTEMPTS: u32 = 4;
const MAX_MISMATCHED_EVENTS: usize = 128;
/// By how many events a voter's later event may overtake an earlier one.
const MAX_REORDERING: Sequence = 2;

/// A result of feeding the pool.
pub(crate) enum PoolOutput {
    /// A probably genuine event has arrived.
    Credible {
        id: EventId,
        compact: Arc<[u8]>,
        origin: Origin,
    },
    Verified {
        event: Arc<Event>,
        compact: Option<Arc<[u8]>>,
    },
    Fork(Box<ForkProof>),
    /// An event does not verify, or its sender exceeded a limit.
    Rejected {
        id: EventId,
        origin: Origin,
    },
}

pub(crate) struct Pool {
    group: GroupId,
    verifier: Arc<dyn Verifier>,
    pub table: Table,
    pub peers: Peers,
    pub missing: Missing,
    pub forks: Forks,
    pub orphans: Orphans,
    /// Credible events that did not verify. They are tried again when the second side of a fork arrives.
    mismatched: VecDeque<Orphan>,
    /// The interval between one voter's events, from which the age of a gap is estimated.
    pub period: Duration,
    /// When a peer last named an event or epoch too far ahead to replay.
    pub far_ahead_at: Option<Instant>,
    /// When this node last started or woke.
    pub fresh_since: Instant,
    deadlock_checked_at: Instant,
    pub outputs: VecDeque<PoolOutput>,
}

impl Pool {
    pub fn new(group: GroupId, verifier: Arc<dyn Verifier>) -> Self {
        Self {
            group,
            verifier,
            table: Table::default(),
            peers: Peers::default(),
            missing: Missing::default(),
            forks: Forks::default(),
            orphans: Orphans::default(),
            mismatched: VecDeque::new(),
            period: Duration::ZERO,
            far_ahead_at: None,
            fresh_since: Instant::default(),
            deadlock_checked_at: Instant::default(),
            outputs: VecDeque::new(),
        }
    }

    /// Drops all events, and keeps what is known about peers.
    pub fn clear(&mut self) {
        let fresh_since = self.fresh_since;
        *self = Self {
            peers: std::mem::take(&mut self.peers),
            forks: std::mem::take(&mut self.forks),
            ..Self::new(self.group, self.verifier.clone())
        };
        self.fresh_since = fresh_since;
    }

    pub fn set_relay(&mut self, relay: Option<PeerId>) {
        self.orphans.relay = relay;
    }

    /// Returns how many events per voter a node replays before it prefers a checkpoint.
    pub fn get_max_gap(&self) -> Sequence {
        (MAX_REPLAYED_EVENTS / self.table.get_voters().len().max(1)).min(64) as Sequence
    }

    /// Parses the compact event at the start of `bytes`. Returns its id, the event and its exact encoding.
    pub fn parse_compact(&self, bytes: &[u8]) -> Result<(EventId, CompactEvent, Arc<[u8]>), WireError> {
        let mut padding = bytes;
        let event = CompactEvent::parse(&mut padding, &self.table.epochs)?;
        let encoding = &bytes[..bytes.len() - padding.len()];
        // Symbols combine bytes, so an event must have the same bytes at every member.
        if padding.iter().any(|&byte| byte != 0) || event.encode(&self.table.epochs).as_deref() != Some(encoding) {
            return Err(WireError::Malformed);
        }
        let bit_count = CompactEvent::get_sequence_bits(self.table.epochs.get_voters(event.epoch)?.len());
        let reference = self.table.get_chain(event.voter).map_or(0, |chain| chain.complete);
        let id = EventId { voter: event.voter, sequence: expand_sequence(event.sequence, bit_count, reference) };
        Ok((id, event, encoding.into()))
    }

    pub fn insert_compact(&mut self, now: Instant, origin: Origin, parsed: (EventId, CompactEvent, Arc<[u8]>)) {
        let (id, event, compact) = parsed;
        self.insert(now, origin, id, WireEvent::Compact(event), compact.len(), Some(compact));
    }

    pub fn insert_explicit(&mut self, now: Instant, origin: Origin, event: ExplicitEvent) {
        let (id, byte_count) = (event.id, codec::get_encoded_size(&event));
        self.insert(now, origin, id, WireEvent::Explicit(event), byte_count, None);
    }

    fn insert(
        &mut self,
        now: Instant,
        origin: Origin,
        id: EventId,
        event: WireEvent,
        byte_count: usize,
        compact: Option<Arc<[u8]>>,
    ) {
        let is_credible = match origin {
            Origin::Creator(peer) => self.peers.may_be_voter(now, peer, id.voter),
            Origin::Retransmission(peer) => self.peers.is_trusted(peer) && self.missing.contains(id),
            Origin::Decoder => true,
        };
        let is_exposed = self.forks.is_exposed(id.voter);
        let is_credible = is_credible && (!is_exposed || self.missing.contains(id));
        let missing_parents = Vec::new();
        let orphan = Orphan { id, event, compact, byte_count, origin, received_at: now, is_credible, missing_parents };
        if let Origin::Creator(peer) = origin
            && is_credible
            && !is_exposed
            && self.has_other_encoding(&orphan)
        {
            self.peers.record_conflict(now, peer, id);
        }
        if is_credible && !is_exposed {
            self.add_gaps(now, EventId { sequence: id.sequence.saturating_sub(1), ..id }, self.period);
        }
        if is_credible && self.table.record_skipped_event(now, id, matches!(origin, Origin::Creator(_))) {
            self.outputs.extend(orphan.compact.clone().map(|compact| PoolOutput::Credible { id, compact, origin }));
        }
        if !self.is_in_window(id) {
            return;
        }
        if is_credible {
            self.missing.remove_received(id, orphan.event.get_detail());
            if let Some(chain) = self.table.get_chain_mut(id.voter) {
                chain.latest = chain.latest.max(id.sequence);
            }
            // The coder passes on only first-hand events before they verify.
            let origin = match origin {
                Origin::Creator(peer) if self.is_backed_off(now, id.voter) => Origin::Retransmission(peer),
                _ => origin,
            };
            self.outputs.extend(orphan.compact.clone().map(|compact| PoolOutput::Credible { id, compact, origin }));
        }
        if !self.is_duplicate(&orphan) {
            self.resolve_orphans(now, vec![orphan]);
        }
        // Only whole hashes make a suspect's answer verify by itself, and after a fork every holder may be a suspect.
        let is_overdue = |gap: &Gap| gap.request_count >= MAX_UNVERIFIED_ATTEMPTS;
        if !is_credible
            && matches!(origin, Origin::Retransmission(_))
            && self.missing.gaps.get(&id.into()).is_some_and(is_overdue)
        {
            self.missing.insert(now, now, id.into(), Detail::Hashes);
        }
    }

    /// Adds an event that this node created or verified earlier.
    pub fn insert_trusted(&mut self, now: Instant, event: Arc<Event>, compact: Option<Arc<[u8]>>) {
        let children = self.orphans.take_children(event.id());
        self.missing.remove_verified(event.id(), &event.hash().0);
        self.table.insert_event(event, compact, None);
        self.resolve_orphans(now, children);
    }

    fn resolve_orphans(&mut self, now: Instant, mut ready: Vec<Orphan>) {
        while let Some(orphan) = ready.pop() {
            match orphan.event.resolve(orphan.id, &self.table, &self.forks, &self.group, &*self.verifier) {
                Ok(event) => {
                    ready.extend(self.orphans.take_children(orphan.id));
                    if orphan.event.get_detail() == Detail::Hashes {
                        self.request_other_sides(now, &event);
                    }
                    let id = orphan.id;
                    let side_count = self.table.get_records(id).len();
                    self.accept_event(now, event, orphan);
                    if (1..self.table.get_records(id).len()).contains(&side_count) {
                        ready.extend(self.take_mismatched(|orphan| orphan.event.cites_voter(id.voter)));
                    }
                }
                Err(Unresolved::MissingParents(parents)) => self.wait_for_parents(now, orphan, parents),
                Err(Unresolved::Mismatch) => self.reject_event(now, orphan),
            }
        }
    }

    /// Seeks the parents of `event` that conflict with held events. Ordering ignores those that are below its frontier,
    /// but each proves a fork.
    fn request_other_sides(&mut self, now: Instant, event: &Event) {
        for parent in &event.body().parents {
            let is_conflicting = |record: &table::Record| record.event.is_some() && record.hash != parent.hash;
            if !self.forks.is_exposed(parent.id.voter) && self.table.get_records(parent.id).iter().any(is_conflicting) {
                let side = ParentHint { id: parent.id, hash_prefix: parent.hash.0.to_vec() };
                self.forks.record_side(event.id().voter, side.clone());
                self.request_event(now, side);
            }
        }
    }

    /// Seeks the `sides` that `peer`'s voter has cited, and tries its ambiguous events again.
    pub fn handle_cited_sides(&mut self, now: Instant, peer: PeerId, mut sides: Vec<ParentHint>) {
        let Some(voter) = self.peers.get_voter(peer).filter(|&voter| !self.forks.is_exposed(voter)) else { return };
        sides.retain(|side| self.forks.record_side(voter, side.clone()));
        if !sides.is_empty() {
            sides.into_iter().for_each(|side| self.request_event(now, side));
            let ambiguous = self.take_mismatched(|orphan| orphan.id.voter == voter);
            self.resolve_orphans(now, ambiguous);
        }
    }

    /// Checks a peer's proof that a voter signed both `headers`.
    pub fn handle_fork(&mut self, headers: [SignedHeader; 2]) {
        let voter = headers[0].header.id.voter;
        let key = self.table.get_chain(voter).and_then(|chain| chain.key).filter(|_| !self.forks.is_exposed(voter));
        let proof =
            key.map(|key| ForkProof::new(self.group, key, headers)).filter(|proof| proof.verify(&*self.verifier));
        self.outputs.extend(proof.map(|proof| PoolOutput::Fork(Box::new(proof))));
    }

    /// Removes the mismatched events for which `predicate` holds, and returns them newest first.
    fn take_mismatched(&mut self, predicate: impl Fn(&Orphan) -> bool) -> Vec<Orphan> {
        let (taken, kept): (VecDeque<_>, _) = self.mismatched.drain(..).partition(predicate);
        self.mismatched = kept;
        taken.into_iter().rev().collect()
    }

    fn is_in_window(&self, id: EventId) -> bool {
        let limit = 4 * self.get_max_gap();
        let chain = self.table.get_chain(id.voter).filter(|chain| chain.key.is_some());
        chain.is_some_and(|chain| match id.sequence.checked_sub(chain.complete) {
            Some(distance @ 1..) => distance <= limit,
            _ => self.table.get_records(id).iter().any(|record| record.event.is_some()),
        })
    }

    /// Returns whether `orphan` has the signature, but not the bytes, of an event that its sender sent before.
    /// Another signature may be a fork, whose signer must stay audible until it is proven.
    fn has_other_encoding(&self, orphan: &Orphan) -> bool {
        let unverified = self.orphans.get(orphan.id).iter().chain(&self.mismatched);
        let earlier = unverified.filter(|held| (held.id, held.origin) == (orphan.id, orphan.origin));
        let records = self.table.get_records(orphan.id).iter();
        let verified = records.filter(|record| record.origin == Some(orphan.origin)).map(|record| &record.compact);
        let mut encodings = verified.chain(earlier.map(|held| &held.compact)).flatten();
        encodings
            .any(|bytes| bytes.ends_with(&orphan.event.get_signature().0) && Some(bytes) != orphan.compact.as_ref())
    }

    fn is_duplicate(&self, orphan: &Orphan) -> bool {
        let signature = orphan.event.get_signature();
        let mut events = self.table.get_records(orphan.id).iter().filter_map(|record| record.event.as_ref());
        let is_same = |held: &Orphan| held.compact == orphan.compact && held.is_credible >= orphan.is_credible;
        events.any(|event| event.signed_header().signature == signature)
            || orphan.compact.is_some() && self.orphans.get(orphan.id).iter().any(is_same)
    }

    fn accept_event(&mut self, now: Instant, event: Event, Orphan { id, compact, origin, received_at, .. }: Orphan) {
        let gap_count = self.missing.gaps.len();
        self.missing.remove_verified(id, &event.hash().0);
        let is_requested = self.missing.gaps.len() < gap_count;
        let records = self.table.get_records(id);
        if let Some(first) = records.iter().find_map(|record| record.event.as_ref()) {
            let is_held = self.table.find_record(&event.to_ref()).is_some();
            if is_held || records.len() >= MAX_UNREQUESTED_SIDES && !is_requested {
                return;
            }
            if let Some(key) = self.table.get_chain(id.voter).and_then(|chain| chain.key) {
                let proof = ForkProof::new(self.group, key, [*first.signed_header(), *event.signed_header()]);
                self.outputs.push_back(PoolOutput::Fork(Box::new(proof)));
            }
        }
        for forged in self.mismatched.iter().filter(|other| other.id == id && !other.event.has_content_of(&event)) {
            if let Origin::Retransmission(peer) = forged.origin {
                self.peers.record_audit(now, peer, false);
            }
        }
        if let Origin::Creator(peer) = origin {
            let get_key = |voter| self.table.get_chain(voter).and_then(|chain| chain.key);
            self.peers.bind_voter(now, peer, id.voter, |previous| get_key(previous) == get_key(id.voter));
        }
        if let Some(chain) = self.table.get_chain_mut(id.voter) {
            if let Origin::Creator(peer) = origin {
                if chain.first_fresh.is_none_or(|first| first.received_at < self.fresh_since) {
                    chain.first_fresh = Some(table::FreshEvent { received_at, peer, sequence: id.sequence });
                }
                // Undoes the claim of an earlier event that was far ahead and never verified.
                chain.latest = chain.latest.min(id.sequence.saturating_add(MAX_REORDERING));
            }
            chain.verified_at = Some(now);
            chain.backoff.is_unanswered &= id.sequence - 1 != chain.complete;
            if id.sequence >= chain.latest {
                chain.backoff = Default::default();
            }
        }
        // The signature does not cover the encoding, and a relay can alter it in ways that still verify.
        let derived = (!matches!(origin, Origin::Creator(_))).then(|| self.table.derive_encoding(&event));
        let compact = derived.flatten().or(compact);
        let event = Arc::new(event);
        self.table.insert_event(event.clone(), compact.clone(), Some(origin));
        self.outputs.push_back(PoolOutput::Verified { event, compact });
        if matches!(origin, Origin::Retransmission(_)) {
            self.continue_long_replay(now, id);
        }
    }

    /// Seeks the next events of a long chain if `id` was the last one sought. An idle group seldom names them again.
    fn continue_long_replay(&mut self, now: Instant, id: EventId) {
        let next_limit = id.sequence.saturating_add(self.get_max_gap());
        let Some(chain) = self.table.get_chain_mut(id.voter) else { return };
        if chain.unsought.start == id.sequence && chain.complete >= id.sequence {
            let sequence = next_limit.min(chain.unsought.end);
            chain.unsought.start = sequence;
            self.add_gaps(now, EventId { sequence, ..id }, Duration::ZERO);
        }
    }

    fn wait_for_parents(&mut self, now: Instant, mut orphan: Orphan, parents: Vec<ParentHint>) {
        let Orphan { id, origin, is_credible, .. } = orphan;
        let first_parent = parents[0].id;
        orphan.missing_parents = parents.iter().map(|parent| parent.id).collect();
        if is_credible && !self.is_backed_off(now, id.voter) {
            for parent in parents {
                let sender = origin.get_peer().and_then(|peer| self.peers.get_voter(peer));
                let holder = Some(id.voter).filter(|&voter| !self.forks.is_exposed(voter)).or(sender);
                if let Some(holder) =
                    holder.filter(|_| !parent.hash_prefix.is_empty() || self.forks.is_exposed(parent.id.voter))
                {
                    self.forks.record_side(holder, parent.clone());
                }
                // Peers may have pruned an ordered parent, and it is not needed except for its hash.
                if self.is_ordered(parent.id) && !self.is_ordered(id) && self.table.get_records(id).is_empty() {
                    self.request_late_events(now, id, parent.id);
                }
                if parent.id.voter != id.voter
                    || !self.table.get_chain(id.voter).is_some_and(|chain| chain.backoff.is_unanswered)
                {
                    self.request_event(now, parent);
                }
            }
        }
        if !self.orphans.insert(orphan, first_parent) {
            self.outputs.push_back(PoolOutput::Rejected { id, origin });
        }
    }

    fn reject_event(&mut self, now: Instant, orphan: Orphan) {
        self.outputs.push_back(PoolOutput::Rejected { id: orphan.id, origin: orphan.origin });
        // With whole hashes, verification depends on nothing that honest members can disagree about.
        if let (Detail::Hashes, Some(peer)) = (orphan.event.get_detail(), orphan.origin.get_peer()) {
            self.peers.mute_peer(now, peer);
        }
        // A fork among the parents explains why a creator's own event does not verify. A compact event also fails if this
        // node lacks part of its self-parent's ancestry, so its sender is judged once the event has verified.
        if let Origin::Retransmission(peer) = orphan.origin
            && orphan.compact.is_none()
            && !self.forks.has_recent_fork(now)
        {
            self.peers.record_audit(now, peer, false);
        }
        if orphan.is_credible && self.table.get_records(orphan.id).is_empty() {
            self.request_more_detail(now, &orphan);
            self.mismatched.retain(|held| self.table.get_records(held.id).is_empty());
            if self.mismatched.len() == MAX_MISMATCHED_EVENTS {
                self.mismatched.pop_front();
            }
            self.mismatched.push_back(orphan);
        }
    }

    fn request_more_detail(&mut self, now: Instant, orphan: &Orphan) {
        let is_needed = !self.forks.is_exposed(orphan.id.voter) || self.orphans.has_children(orphan.id);
        if is_needed && !self.is_ordered(orphan.id) && self.table.get_records(orphan.id).is_empty() {
            let detail = if orphan.compact.is_some() { Detail::HashPrefixes } else { Detail::Hashes };
            self.missing.insert(now, now, orphan.id.into(), detail);
            let awaits_sides = self.forks.has_recent_fork(now) && !self.forks.is_exposed(orphan.id.voter);
            self.missing.gaps.entry(orphan.id.into()).and_modify(|gap| gap.awaits_sides = awaits_sides);
        }
    }

    /// Returns whether ordering ignores the event: it is at or below the frontier, or its voter is retired or unknown.
    pub fn is_ordered(&self, id: EventId) -> bool {
        self.table.get_chain(id.voter).is_none_or(|chain| id.sequence <= chain.ordered)
    }

    /// Seeks the event that `hint` names: the missing events up to it, or the other side of a fork.
    pub fn request_event(&mut self, now: Instant, hint: ParentHint) {
        if self.forks.is_exposed(hint.id.voter) {
            if self.table.find_records(&hint).next().is_none()
                && (self.is_in_window(hint.id) || !hint.hash_prefix.is_empty())
            {
                self.request_self_ancestors(now, hint.id);
                self.missing.insert(now, now, hint, Detail::HashPrefixes);
            }
        } else if self.table.get_records(hint.id).is_empty() {
            self.interrupt_backoff(hint.id.voter);
            self.record_held_by_peer(now, hint.id, Duration::ZERO);
        } else if self.table.find_records(&hint).next().is_none() {
            self.missing.insert(now, now, hint, Detail::HashPrefixes);
        }
    }

    /// Seeks at once the missing events of a forker below `id`. Each would otherwise reveal only its self-parent, and the
    /// first ones would be abandoned before the last arrives.
    fn request_self_ancestors(&mut self, now: Instant, id: EventId) {
        let Some(complete) = self.table.get_chain(id.voter).map(|chain| chain.complete) else { return };
        if id.sequence.saturating_sub(complete) <= MAX_REORDERING {
            return;
        }
        for sequence in (complete + 1..id.sequence).take(self.get_max_gap() as usize) {
            let ancestor = EventId { sequence, ..id };
            let is_held = self.orphans.get(ancestor).iter().any(|orphan| orphan.is_credible);
            if !is_held && self.table.get_records(ancestor).is_empty() {
                self.missing.insert(now, now, ancestor.into(), Detail::HashPrefixes);
            }
        }
    }

    /// Returns whether the event `id` is received and waits for its parents.
    pub fn has_orphan(&self, id: EventId) -> bool {
        !self.orphans.get(id).is_empty()
    }

    /// Records that a peer has held `last`, and so that voter's earlier events, for `age`.
    pub fn record_held_by_peer(&mut self, now: Instant, mut last: EventId, age: Duration) {
        // The claim is unsigned, and a voter that was just heard cannot be much further.
        if let Some(chain) = self.table.get_chain(last.voter)
            && let Some(direct_at) = chain.direct_at
        {
            let turn_count = (now - direct_at).div_duration_f64(self.period / 2) as Sequence;
            last.sequence = last.sequence.min(chain.latest.saturating_add(turn_count).saturating_add(MAX_REORDERING));
        }
        if !self.forks.is_exposed(last.voter) {
            self.add_gaps(now, last, age);
        }
    }

    /// Stops seeking the events of the exposed `forker`, except those that other events wait for.
    pub fn stop_seeking(&mut self, forker: VoterId) {
        self.missing.gaps.retain(|hint, _| {
            hint.id.voter != forker || !hint.hash_prefix.is_empty() || self.orphans.has_children(hint.id)
        });
        self.orphans.revoke_credibility(forker);
    }

    /// Seeks the missing events of `last.voter` up to `last`.
    pub fn add_gaps(&mut self, now: Instant, last: EventId, age: Duration) {
        let chain = self.table.get_chain(last.voter).filter(|chain| !chain.backoff.is_active(now));
        let Some(chain) = chain.filter(|chain| last.sequence > chain.ordered) else { return };
        let limit = chain.complete.saturating_add(self.get_max_gap());
        let first_sequence = chain.complete.saturating_add(1);
        let last_sequence = last.sequence.min(if chain.backoff.is_unanswered { first_sequence } else { limit });
        if last.sequence > limit && !self.forks.is_exposed(last.voter) {
            self.record_far_ahead_voter(now, last.voter);
            self.table.get_chain_mut(last.voter).into_iter().for_each(|chain| chain.unsought = limit..last.sequence);
        }
        for sequence in first_sequence..=last_sequence {
            let id = EventId { sequence, ..last };
            if self.table.get_records(id).is_empty() && !self.orphans.get(id).iter().any(|orphan| orphan.is_credible) {
                let age = age + self.period * (last.sequence - sequence);
                self.missing.insert(now, now.saturating_sub(age), id.into(), Detail::Compact);
            }
        }
    }

    /// Concludes that the group is far ahead only if most audible voters are: one can skip ahead in its own chain.
    fn record_far_ahead_voter(&mut self, now: Instant, voter: VoterId) {
        self.table.get_chain_mut(voter).into_iter().for_each(|chain| chain.far_ahead_at = Some(now));
        let is_recent = |time: Option<Instant>| time.is_some_and(|time| now - time < FAR_AHEAD_WINDOW);
        let voters = self.table.get_voters().iter();
        let ahead_voters = voters
            .clone()
            .filter(|&&voter| is_recent(self.table.get_chain(voter).and_then(|chain| chain.far_ahead_at)));
        let heard_count = voters.filter(|&&voter| is_recent(self.peers.get_heard_at(voter))).count();
        if 2 * ahead_voters.count() > heard_count {
            self.far_ahead_at = Some(now);
        }
    }

    /// Stops seeking `hint`. The events that wait for it are requested in more detail, in case it was misread.
    pub fn abandon_gap(&mut self, now: Instant, hint: &ParentHint) {
        self.missing.gaps.remove(hint);
        self.record_unanswered_gap(hint.id);
        for child in self.orphans.take_children(hint.id) {
            // Congestion also leaves gaps unanswered, and longer answers would sustain it.
            let may_be_misread = child.compact.is_some() && child.id.voter != hint.id.voter;
            if may_be_misread || !hint.hash_prefix.is_empty() || self.forks.is_exposed(hint.id.voter) {
                self.request_more_detail(now, &child);
            } else if let Some(&parent) = child.missing_parents.first() {
                self.orphans.insert(child, parent);
            }
        }
    }

    /// Requests with whole hashes a few events that have long waited for parents although their self-parents are held.
    /// Misread parents can form a cycle, or name an event that nobody holds, and then no gap remains to be requested.
    pub fn request_blocked_events(&mut self, now: Instant, rng: &mut impl Rng) {
        let next_ids = self.table.iter_first_incomplete();
        let is_blocked = |&id: &EventId| {
            !self.forks.is_exposed(id.voter)
                && self.orphans.get(id).iter().any(|orphan| now - orphan.received_at > BLOCKED_TIMEOUT)
                && !self.awaits_held_event(id)
        };
        for id in next_ids.filter(is_blocked).sample(rng, MAX_BLOCKED_REQUEST_COUNT) {
            self.missing.insert(now, now, id.into(), Detail::Hashes);
        }
    }

    /// Drops every unverified event that came from the decoder, and seeks it again.
    pub fn discard_decoded(&mut self, now: Instant) {
        self.mismatched.retain(|orphan| orphan.origin != Origin::Decoder);
        for id in self.orphans.remove_matching(|orphan| orphan.origin == Origin::Decoder) {
            self.add_gaps(now, id, Duration::ZERO);
        }
    }

    /// Drops expired orphans, and the gaps that ordering has passed.
    pub fn remove_obsolete(&mut self, now: Instant) {
        self.orphans.remove_expired(now);
        let mut gaps = std::mem::take(&mut self.missing.gaps);
        gaps.retain(|hint, _| !hint.hash_prefix.is_empty() || !self.is_ordered(hint.id));
        self.missing.gaps = gaps;
        self.back_off_broken_chains(now);
    }
}
