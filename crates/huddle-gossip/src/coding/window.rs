//! The recent events that repair symbols combine.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use huddle_types::{EventId, Instant, VoterId};
use rustc_hash::FxHashMap;

use crate::wire::{CoverageRun, Frame};

/// Peers cover events up to [`Frame::MAX_LAG`] old, plus their delay.
const RETENTION: Duration = Frame::MAX_LAG.saturating_mul(2);
const MAX_EVENTS: usize = 8192;
/// How long a voter's events stay out of repair symbols after it made two encodings circulate.
const EXCLUSION: Duration = Duration::from_secs(60);
const MEAN_WEIGHT: f64 = 1.0 / 64.0;

#[derive(Default)]
pub(super) struct Window {
    encodings: FxHashMap<EventId, Arc<[u8]>>,
    arrivals: VecDeque<(Instant, EventId)>,
    excluded_until: FxHashMap<VoterId, Instant>,
    pub mean_event_bytes: f64,
}

impl Window {
    pub fn get(&self, id: EventId) -> Option<&Arc<[u8]>> {
        self.encodings.get(&id)
    }

    pub fn insert(&mut self, now: Instant, id: EventId, bytes: Arc<[u8]>) {
        let weight = MEAN_WEIGHT.max(1.0 / (self.arrivals.len() + 1) as f64);
        self.mean_event_bytes +=
            weight * (bytes.len().min(2 * self.get_max_event_bytes()) as f64 - self.mean_event_bytes);
        self.encodings.insert(id, bytes);
        self.arrivals.push_back((now, id));
        while let Some(&(arrived_at, oldest)) = self.arrivals.front()
            && (now - arrived_at > RETENTION || self.arrivals.len() > MAX_EVENTS)
        {
            self.arrivals.pop_front();
            self.encodings.remove(&oldest);
        }
    }

    pub fn remove(&mut self, id: EventId) {
        self.encodings.remove(&id);
    }

    pub fn exclude_voter(&mut self, now: Instant, voter: VoterId) {
        self.excluded_until.retain(|_, until| *until > now);
        self.excluded_until.insert(voter, now + EXCLUSION);
    }

    /// Returns the length above which an event is left out, because it would lengthen every symbol that covers it.
    pub fn get_max_event_bytes(&self) -> usize {
        2 * self.mean_event_bytes as usize + 64
    }

    /// Returns, for each of `voters`, its latest consecutive events among those that arrived since `start`.
    pub fn select_runs(&self, now: Instant, start: Instant, voters: &[VoterId], max_length: u32) -> Vec<CoverageRun> {
        let max_event_bytes = self.get_max_event_bytes();
        let recent = self.arrivals.iter().rev().take_while(|&&(arrived_at, _)| arrived_at >= start);
        let mut ids: Vec<EventId> = recent.map(|&(_, id)| id).collect();
        ids.retain(|&id| {
            self.get(id).is_some_and(|bytes| bytes.len() <= max_event_bytes)
                && voters.binary_search(&id.voter).is_ok()
                && self.excluded_until.get(&id.voter).is_none_or(|&until| until <= now)
        });
        ids.sort_unstable();
        let mut runs = BTreeMap::new();
        for EventId { voter, sequence } in ids.into_iter().rev() {
            let run = runs.entry(voter).or_insert(CoverageRun { voter, last_sequence: sequence, length: 0 });
            if run.last_sequence - sequence == run.length && run.length < max_length {
                run.length += 1;
            }
        }
        runs.into_values().collect()
    }
}
