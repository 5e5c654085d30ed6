//! The verified events that this node can cite, expand compact events against, and serve.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use huddle_types::{
    Epoch, Event, EventBody, EventId, EventRef, Frontier, Hash, Instant, PeerId, PublicKey, Roster, Sequence,
    TimestampMs, VoterId,
};
use rustc_hash::FxHashMap;

use super::Origin;
use super::backoff::Backoff;
use crate::wire::{CompactEvent, CompactTimestamp, EpochTable, ParentHint, Summary};

/// A voter that is silent for longer has probably skipped its turns.
const MAX_PREDICTED_TURNS: f64 = 8.0;

/// The highest sequence of each voter among an event's ancestors, indexed by [`Chain::column`].
#[derive(Default)]
pub(crate) struct VectorClock(Vec<Sequence>);

impl VectorClock {
    pub fn get(&self, column: usize) -> Sequence {
        self.0.get(column).copied().unwrap_or(0)
    }

    pub fn raise(&mut self, column: usize, sequence: Sequence) {
        self.0.resize(self.0.len().max(column + 1), 0);
        self.0[column] = self.0[column].max(sequence);
    }

    fn merge(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(own, other)| *own = (*own).max(*other));
    }
}

pub(crate) struct Record {
    pub hash: Hash,
    pub timestamp_ms: TimestampMs,
    pub clock: VectorClock,
    /// `None` for an anchor, which a peer described and this node never verified.
    pub event: Option<Arc<Event>>,
    /// The creator's compact encoding, if the event arrived in it.
    pub compact: Option<Arc<[u8]>>,
    /// How the event arrived. Unless its creator sent it, `compact` may name another epoch than the creator did.
    pub origin: Option<Origin>,
}

/// One voter's progress.
#[derive(Default)]
pub(crate) struct Chain {
    /// `None` for a voter that retired before the checkpoint from which this node started.
    pub key: Option<PublicKey>,
    pub column: usize,
    /// The voter's frontier; [`Sequence::MAX`] once it is retired. No event up to it is waited for.
    pub ordered: Sequence,
    /// Every event up to this one is held or ordered.
    pub complete: Sequence,
    /// The highest sequence that is verified or came from the voter itself.
    pub latest: Sequence,
    /// The last sequence heard from the voter itself.
    direct: Sequence,
    /// When that was.
    pub direct_at: Option<Instant>,
    /// When an event of this voter last verified.
    pub verified_at: Option<Instant>,
    pub first_fresh: Option<FreshEvent>,
    /// When a peer last named an event of this voter that is too far ahead to replay.
    pub far_ahead_at: Option<Instant>,
    /// From the last sequence that was sought then, to the one that the peer named.
    pub unsought: Range<Sequence>,
    pub backoff: Backoff,
}

impl Chain {
    /// Returns the latest sequence that a peer probably held when it sent a frame that arrives at `now`.
    pub fn predict_sequence(&self, now: Instant, period: Duration) -> Sequence {
        let turn_count =
            self.direct_at.map(|at| (now - at).div_duration_f64(period)).filter(|&count| count < MAX_PREDICTED_TURNS);
        let predicted = turn_count.map_or(0, |count| (f64::from(self.direct) + count - 0.5) as Sequence);
        predicted.max(self.latest.saturating_sub(1))
    }
}

/// The first valid event that a peer sent as its own new one since [`Pool::fresh_since`](super::Pool::fresh_since).
#[derive(Clone, Copy)]
pub(crate) struct FreshEvent {
    pub received_at: Instant,
    pub peer: PeerId,
    pub sequence: Sequence,
}

#[derive(Default)]
pub(crate) struct Table {
    pub epoch: Epoch,
    pub epochs: EpochTable,
    chains: FxHashMap<VoterId, Chain>,
    /// More than one record per id means a fork.
    records: FxHashMap<EventId, Vec<Record>>,
}

impl Table {
    /// Returns the voters of the present epoch.
    pub fn get_voters(&self) -> &[VoterId] {
        self.epochs.get_voters(self.epoch.into()).unwrap_or_default()
    }

    /// Summarizes the voters of `requested_epoch` if it is a known earlier one, and otherwise those of the present one.
    pub fn build_summary(&self, requested_epoch: Option<Epoch>) -> Summary {
        let requested = self.epochs.iter().find(|&(epoch, _)| Some(epoch) == requested_epoch && epoch < self.epoch);
        let (epoch, voters) = requested.unwrap_or((self.epoch, self.get_voters()));
        let chains = voters.iter().filter_map(|&voter| self.get_chain(voter));
        Summary { epoch, sequences: chains.map(|chain| chain.complete).collect() }
    }

    pub fn get_chain(&self, voter: VoterId) -> Option<&Chain> {
        self.chains.get(&voter)
    }

    /// Iterates over each voter's first event that is neither held nor ordered.
    pub fn iter_first_incomplete(&self) -> impl Iterator<Item = EventId> {
        let find_first = |&voter| Some(EventId { voter, sequence: self.get_chain(voter)?.complete.checked_add(1)? });
        self.get_voters().iter().filter_map(find_first)
    }

    pub fn count_chains(&self) -> usize {
        self.chains.len()
    }

    pub fn get_chain_mut(&mut self, voter: VoterId) -> Option<&mut Chain> {
        self.chains.get_mut(&voter)
    }

    pub fn get_records(&self, id: EventId) -> &[Record] {
        self.records.get(&id).map_or(&[], Vec::as_slice)
    }

    pub fn find_records(&self, hint: &ParentHint) -> impl Iterator<Item = &Record> + Clone {
        self.get_records(hint.id).iter().filter(|record| hint.matches_hash(&record.hash.0))
    }

    pub fn find_record(&self, event: &EventRef) -> Option<&Record> {
        self.get_records(event.id).iter().find(|record| record.hash == event.hash)
    }

    /// Records that `id` was heard from its creator. Returns when the previous such event came and how many lie between,
    /// if `id` is later.
    pub fn record_direct_event(&mut self, now: Instant, id: EventId) -> Option<(Instant, Sequence)> {
        let is_plausible = |chain: &&mut Chain| id.sequence > chain.ordered && id.sequence.abs_diff(chain.latest) < 64;
        let chain = self.chains.get_mut(&id.voter).filter(is_plausible)?;
        let previous_sequence = std::mem::replace(&mut chain.direct, id.sequence);
        chain.direct_at.replace(now).zip(id.sequence.checked_sub(previous_sequence.saturating_add(1)))
    }

    /// Returns whether most voters have been heard since `start`, each with an event that verified or follows one.
    pub fn is_level_with_majority(&self, start: Instant) -> bool {
        let chains = self.get_voters().iter().filter_map(|&voter| self.get_chain(voter));
        let level = chains.filter(|chain| {
            chain.direct_at.min(chain.verified_at) > Some(start) && chain.direct <= chain.complete.saturating_add(3)
        });
        2 * level.count() > self.get_voters().len()
    }

    /// Returns whether several received events do not verify yet, for over a third of the voters that have been in range.
    pub fn has_backlog(&self) -> bool {
        let chains = self.get_voters().iter().filter_map(|&voter| self.get_chain(voter));
        let weights = chains.map(|chain| match chain.latest.saturating_sub(chain.complete) {
            2.. if !chain.backoff.has_started() => 2,
            _ => -i32::from(chain.direct_at.is_some()),
        });
        weights.sum::<i32>() > 0
    }

    /// Returns how many voters have had an event verified since `start`.
    pub fn count_active_voters(&self, start: Instant) -> usize {
        let chains = self.get_voters().iter().filter_map(|&voter| self.get_chain(voter));
        chains.filter(|chain| chain.verified_at > Some(start)).count()
    }

    pub fn add_roster(&mut self, roster: &Roster) {
        self.add_epoch(roster.epoch, roster.voters.iter().map(|voter| voter.id).collect());
        for voter in &roster.voters {
            self.chains.entry(voter.id).and_modify(|chain| chain.key = Some(voter.key));
        }
    }

    /// Adds chains for `voters`, and drops those of voters that are in none of the known epochs.
    pub fn add_epoch(&mut self, epoch: Epoch, voters: Vec<VoterId>) {
        for &voter in &voters {
            if !self.chains.contains_key(&voter) {
                let is_free = |column: &usize| self.chains.values().all(|chain| chain.column != *column);
                let column = (0..self.chains.len()).rev().find(is_free).unwrap_or(self.chains.len());
                self.chains.insert(voter, Chain { column, ..Chain::default() });
            }
        }
        self.epochs.insert(epoch, voters);
        let is_expired = |voter: &VoterId| self.epochs.iter().all(|(_, voters)| !voters.contains(voter));
        for (voter, chain) in self.chains.extract_if(|voter, _| is_expired(voter)) {
            self.records.retain(|id, _| id.voter != voter);
            let clocks = self.records.values_mut().flatten().map(|record| &mut record.clock.0);
            clocks.filter_map(|clock| clock.get_mut(chain.column)).for_each(|sequence| *sequence = 0);
        }
    }

    /// Makes `roster` the present one.
    pub fn set_roster(&mut self, roster: &Roster) {
        self.add_roster(roster);
        self.epoch = roster.epoch;
        let earlier_voters = self.epochs.iter().filter(|&(epoch, _)| epoch < roster.epoch).flat_map(|(_, ids)| ids);
        for &voter in earlier_voters.filter(|&&voter| roster.find_index(voter).is_none()) {
            self.chains.entry(voter).and_modify(|chain| chain.ordered = Sequence::MAX);
        }
    }

    pub fn set_frontier(&mut self, frontier: &Frontier) {
        for (&voter, &sequence) in frontier {
            if let Some(chain) = self.chains.get_mut(&voter) {
                chain.ordered = chain.ordered.max(sequence);
                chain.complete = chain.complete.max(sequence);
                self.advance_chain(voter);
            }
        }
    }

    fn advance_chain(&mut self, voter: VoterId) {
        let Some(chain) = self.chains.get_mut(&voter) else { return };
        while let Some(sequence) = chain.complete.checked_add(1)
            && self.records.contains_key(&EventId { voter, sequence })
        {
            chain.complete = sequence;
        }
        chain.latest = chain.latest.max(chain.complete);
    }

    /// Drops the events that are more than `margin` below `frontier`, or below a retired voter's last event.
    pub fn prune(&mut self, frontier: &Frontier, margin: Sequence) {
        self.records.retain(|id, _| {
            let retired_chain = self.chains.get(&id.voter).filter(|chain| chain.ordered == Sequence::MAX);
            let limit = frontier.get(&id.voter).copied().or(retired_chain.map(|chain| chain.complete));
            id.sequence.saturating_add(margin) > limit.unwrap_or(0)
        });
    }

    /// Returns whether a restored checkpoint ordered `id` and nothing of its voter has verified since. Buffered repair
    /// data covers such an event together with live ones, and names it relative to the events heard before.
    pub fn record_skipped_event(&mut self, now: Instant, id: EventId, is_direct: bool) -> bool {
        let is_skipped = |chain: &&mut Chain| chain.verified_at.is_none() && id.sequence <= chain.complete;
        let Some(chain) = self.get_chain_mut(id.voter).filter(is_skipped) else { return false };
        if chain.direct_at.is_some() {
            chain.latest = chain.latest.max(id.sequence);
        } else if is_direct {
            chain.latest = id.sequence;
        }
        chain.direct_at = is_direct.then_some(now).or(chain.direct_at);
        true
    }

    pub fn insert_event(&mut self, event: Arc<Event>, compact: Option<Arc<[u8]>>, origin: Option<Origin>) {
        let body = event.body();
        let mut clock = VectorClock::default();
        for parent in &body.parents {
            match (self.find_record(parent), self.get_chain(parent.id.voter)) {
                (Some(record), _) => clock.merge(&record.clock),
                (None, Some(chain)) => clock.raise(chain.column, parent.id.sequence),
                (None, None) => {}
            }
        }
        let (id, hash, timestamp_ms) = (body.id, event.hash(), body.timestamp_ms);
        self.insert_record(id, Record { hash, timestamp_ms, clock, event: Some(event), compact, origin });
    }

    pub fn insert_record(&mut self, id: EventId, mut record: Record) {
        let Some(chain) = self.get_chain(id.voter) else { return };
        record.clock.raise(chain.column, id.sequence);
        let records = self.records.entry(id).or_insert_with(|| Vec::with_capacity(1));
        records.extract_if(.., |held| held.hash == record.hash).for_each(|anchor| record.clock.merge(&anchor.clock));
        records.push(record);
        self.advance_chain(id.voter);
    }

    /// Returns the compact form of `event`, or `None` if its parents cannot be stated relative to its self-parent.
    pub fn compact_event(&self, event: &Event) -> Option<CompactEvent> {
        let body @ EventBody { id, coin, .. } = event.body();
        let self_parent = match body.get_self_parent() {
            Some(parent) => Some(self.find_record(parent)?),
            None => None,
        };
        let other_parents = body.parents.iter().map(|parent| parent.id).filter(|parent| parent.voter != id.voter);
        let parents = other_parents.map(|parent| {
            Some((parent.voter, parent.sequence.checked_sub(self.get_next_sequence(self_parent, parent.voter))?))
        });
        Some(CompactEvent {
            epoch: self.epoch.into(),
            voter: id.voter,
            sequence: id.sequence,
            coin: *coin,
            timestamp: CompactTimestamp::new(body.timestamp_ms, self_parent.map_or(0, |record| record.timestamp_ms)),
            parents: parents.collect::<Option<_>>()?,
            payload: body.payload.clone(),
            signature: event.signed_header().signature,
        })
    }

    /// Returns the creator's encoding of `event`, unless a nearby roster change leaves its epoch in doubt.
    pub fn derive_encoding(&self, event: &Event) -> Option<Arc<[u8]>> {
        let self_parent = self.find_record(event.body().get_self_parent()?)?.compact.as_deref()?;
        let is_in_epoch = CompactEvent::parse(&mut &*self_parent, &self.epochs).ok()?.epoch == self.epoch.into();
        self.encode_in_present_epoch(event).filter(|_| is_in_epoch)
    }

    /// Returns the creator's encoding of `event`, provided that it is not from an earlier epoch.
    pub fn encode_in_present_epoch(&self, event: &Event) -> Option<Arc<[u8]>> {
        let is_certain = self.epochs.iter().all(|(epoch, _)| epoch <= self.epoch)
            && event.body().parents.iter().all(|parent| self.find_record(parent).is_some());
        self.compact_event(event).filter(|_| is_certain)?.encode(&self.epochs).map(Arc::from)
    }

    /// Returns whether the last complete event of `voter` descends from `id`.
    pub fn has_cited(&self, voter: VoterId, id: EventId) -> bool {
        let last = self
            .get_chain(voter)
            .and_then(|chain| self.get_records(EventId { voter, sequence: chain.complete }).first());
        id.sequence < self.get_next_sequence(last, id.voter)
    }

    /// Returns the first sequence of `voter` that is not an ancestor of `self_parent`.
    pub fn get_next_sequence(&self, self_parent: Option<&Record>, voter: VoterId) -> Sequence {
        let known = self_parent.zip(self.get_chain(voter)).map(|(record, chain)| record.clock.get(chain.column));
        known.unwrap_or(0).saturating_add(1)
    }
}
