//! The recent events that repair symbols combine.

use std::collections::VecDeque;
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

    /// Returns a run of up to `max_length` events for each of `voters` that had an event arrive since `start`, and
    /// when the run's last event arrived.
    pub fn select_runs(
        &self,
        now: Instant,
        start: Instant,
        voters: &[VoterId],
        max_length: u32,
    ) -> Vec<(CoverageRun, Instant)> {
        let mut latest = vec![None; voters.len()];
        for &(arrived_at, id) in self.arrivals.iter().rev().take_while(|&&(arrived_at, _)| arrived_at >= start) {
            if let Ok(index) = voters.binary_search(&id.voter) {
                latest[index] = latest[index].max(Some((id, arrived_at)));
            }
        }
        let runs = latest.into_iter().flatten().filter_map(|(id, at)| Some((self.find_run(now, id, max_length)?, at)));
        runs.collect()
    }

    /// Returns the longest run of up to `max_length` codable events that ends at `last`.
    pub fn find_run(&self, now: Instant, last: EventId, max_length: u32) -> Option<CoverageRun> {
        let is_codable = |&sequence: &u32| {
            self.get(EventId { sequence, ..last }).is_some_and(|bytes| bytes.len() <= self.get_max_event_bytes())
        };
        let length = (1..=last.sequence).rev().take(max_length as usize).take_while(is_codable).count() as u32;
        let is_excluded = self.excluded_until.get(&last.voter).is_some_and(|&until| until > now);
        (length > 0 && !is_excluded).then_some(CoverageRun { voter: last.voter, last_sequence: last.sequence, length })
    }
}
