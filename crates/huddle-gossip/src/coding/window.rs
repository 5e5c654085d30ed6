//! The recent events that repair symbols combine.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use huddle_types::{EventId, Instant, Sequence, VoterId};
use rustc_hash::FxHashMap;

use crate::repair_rate::RepairRate;
use crate::wire::{CoverageRun, Repair};

/// Peers cover events up to [`RepairRate::MAX_WINDOW`] old, plus their delay.
const RETENTION: Duration = RepairRate::MAX_WINDOW.saturating_mul(2);
const MAX_EVENTS: usize = 2048;
const MAX_BURST_LENGTH: u32 = 3;
/// How long a voter's events stay out of repair symbols after it made two encodings circulate.
const EXCLUSION: Duration = Duration::from_secs(60);

/// How sure this node is of an event's encoding, in increasing order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Confidence {
    Decoded,
    Retransmitted,
    /// From here on this node passes the encoding on in its own symbols: if it is wrong, only its creator is to blame.
    FromCreator,
    Verified,
}

pub(super) struct Encoding {
    pub bytes: Arc<[u8]>,
    pub confidence: Confidence,
    /// Whether the creator also sent other bytes for this id, which peers may have combined instead.
    pub is_ambiguous: bool,
    is_restored: bool,
}

impl Encoding {
    pub fn count_chunks(&self) -> usize {
        self.bytes.len().div_ceil(Repair::CHUNK_BYTES)
    }
}

#[derive(Default)]
pub(super) struct Window {
    encodings: FxHashMap<EventId, Encoding>,
    arrivals: VecDeque<(Instant, EventId)>,
    excluded_until: FxHashMap<VoterId, Instant>,
}

impl Window {
    pub fn get(&self, id: EventId) -> Option<&Encoding> {
        self.encodings.get(&id)
    }

    /// Keeps `bytes`, unless a surer encoding of `id` is held.
    pub fn insert(&mut self, now: Instant, id: EventId, bytes: Arc<[u8]>, confidence: Confidence) {
        let held = self.get(id).map(|held| (held.confidence, held.is_ambiguous, held.bytes != bytes));
        let (held_confidence, was_ambiguous, is_different) = held.unwrap_or((Confidence::Decoded, false, false));
        let is_ambiguous = was_ambiguous || is_different && held_confidence.min(confidence) >= Confidence::FromCreator;
        if is_ambiguous {
            self.exclude_voter(now, id.voter);
            self.encodings.entry(id).and_modify(|held| held.is_ambiguous = true);
        }
        if held.is_none() || confidence > held_confidence {
            self.encodings.insert(id, Encoding { bytes, confidence, is_ambiguous, is_restored: false });
        }
        if held.is_none() || held_confidence < Confidence::FromCreator && confidence >= Confidence::FromCreator {
            self.arrivals.push_back((now, id));
        }
        while let Some(&(arrived_at, oldest)) = self.arrivals.front()
            && (now - arrived_at > RETENTION || self.arrivals.len() > MAX_EVENTS)
        {
            self.arrivals.pop_front();
            self.encodings.remove(&oldest);
        }
    }

    /// Keeps the verified `bytes` of an old event, which this node's own symbols do not cover again.
    pub fn restore(&mut self, now: Instant, id: EventId, bytes: Arc<[u8]>) {
        self.insert(now, id, bytes, Confidence::Verified);
        self.encodings.entry(id).and_modify(|encoding| encoding.is_restored = true);
    }

    pub fn exclude_voter(&mut self, now: Instant, voter: VoterId) {
        self.excluded_until.retain(|_, until| *until > now);
        self.excluded_until.insert(voter, now + EXCLUSION);
    }

    pub fn remove_second_hand(&mut self) {
        self.encodings.retain(|_, encoding| encoding.confidence >= Confidence::FromCreator);
    }

    /// Returns a run of normally up to `max_length` events for each of `voters` that had an event arrive since `start`, and
    /// when the run's last event arrived.
    pub fn select_runs(
        &self,
        now: Instant,
        start: Instant,
        voters: &[VoterId],
        max_length: u32,
    ) -> Vec<(CoverageRun, Instant)> {
        let mut latest = vec![(None, Sequence::MAX); voters.len()];
        for &(arrived_at, id) in self.arrivals.iter().rev().take_while(|&&(arrived_at, _)| arrived_at >= start) {
            if let Ok(index) = voters.binary_search(&id.voter)
                && self.is_codable(id)
            {
                latest[index] = (latest[index].0.max(Some((id, arrived_at))), latest[index].1.min(id.sequence));
            }
        }
        let runs = latest.into_iter().filter_map(|(last, first_sequence)| {
            let (id, arrived_at): (EventId, _) = last?;
            // After a collision a voter's events arrive together.
            let length = max_length.max((id.sequence - first_sequence + 1).min(MAX_BURST_LENGTH));
            Some((self.find_run(now, id, length)?, arrived_at))
        });
        runs.collect()
    }

    /// Returns the longest run of up to `max_length` codable events that ends at `last`.
    pub fn find_run(&self, now: Instant, last: EventId, max_length: u32) -> Option<CoverageRun> {
        let ids = (1..=last.sequence).rev().map(|sequence| EventId { sequence, ..last });
        let length = ids.take(max_length as usize).take_while(|&id| self.is_codable(id)).count() as u32;
        let is_excluded = self.excluded_until.get(&last.voter).is_some_and(|&until| until > now);
        (length > 0 && !is_excluded).then_some(CoverageRun { voter: last.voter, last_sequence: last.sequence, length })
    }

    fn is_codable(&self, id: EventId) -> bool {
        self.get(id).is_some_and(|encoding| {
            !encoding.is_restored
                && encoding.confidence >= Confidence::FromCreator
                && encoding.count_chunks() <= Repair::MAX_CHUNKS.into()
        })
    }
}
