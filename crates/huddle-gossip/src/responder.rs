//! Answers requests, within a byte budget per requester.

use std::collections::VecDeque;

use huddle_link::{PeerTable, RateLimit, TokenBucket};
use huddle_types::{EventId, Hash, Instant, PeerId, VoterId, codec};
use rustc_hash::FxHashMap;

use crate::pool::Table;
use crate::wire::{Detail, ExplicitEvent, ParentHint, Request, RequestedRange, Section};

const MAX_QUEUED_SECTIONS: usize = 256;
/// From this `relay_limit` on, which a third attempt has, the relay also answers for ranges that have a substitute.
const MIN_BACKUP_LIMIT: u8 = 8;
const MAX_SIDES_PER_EVENT: usize = 4;
/// The bytes that one requester gets from all voters together.
const REQUESTER_LIMIT: RateLimit = RateLimit { tokens_per_s: 16.0 * 1024.0, burst_tokens: 128.0 * 1024.0 };

#[derive(Default)]
pub(crate) struct Responder {
    queue: VecDeque<(Option<(Hash, Detail)>, Section)>,
    /// Until when a request for an event may have crossed its retransmission; unbounded while that is queued.
    suppressed_until: FxHashMap<(Hash, Detail), Instant>,
    /// Every voter overhears the requests to others too, so each can apply [`REQUESTER_LIMIT`] by itself.
    buckets: PeerTable<TokenBucket>,
    /// Until this time the queued answers go out a few at a time, in this voter's turns.
    pub paced_until: Instant,
}

impl Responder {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Returns whether a queued answer is an explicit event of a voter that `predicate` selects.
    pub fn has_explicit_event(&self, predicate: impl Fn(VoterId) -> bool) -> bool {
        self.queue
            .iter()
            .any(|(_, section)| matches!(section, Section::ExplicitEvent(event) if predicate(event.id.voter)))
    }

    pub fn push_section(&mut self, section: Section) {
        if self.queue.len() < MAX_QUEUED_SECTIONS {
            self.queue.push_back((None, section));
        }
    }

    /// Returns how many sections precede the first relayed event. Anyone can subscribe, so answers go before those.
    fn count_answers(&self) -> usize {
        self.queue.iter().take_while(|(_, section)| !matches!(section, Section::RelayedEvent(_))).count()
    }

    /// Drops a queued answer that another member has just sent.
    pub fn cancel_duplicate(&mut self, now: Instant, overheard: &Section) {
        if let Some(index) = self.queue.iter().position(|(_, queued)| queued == overheard)
            && let Some((Some(key), _)) = self.queue.remove(index)
        {
            self.suppressed_until.insert(key, now);
        }
    }

    /// Queues every side of the event `id`.
    pub fn push_unrequested(&mut self, now: Instant, table: &Table, id: EventId) {
        for (_, section) in self.list_sections(now, table, &id.into(), Detail::Compact) {
            self.queue.insert(self.count_answers(), (None, section));
        }
    }

    pub fn count_queued(&self) -> usize {
        self.queue.len()
    }

    /// Queues the requested events that `own_voter` created, and others if it is the request's relay.
    pub fn handle_request(&mut self, now: Instant, peer: PeerId, request: &Request, own_voter: VoterId, table: &Table) {
        let get_bytes =
            |range: &RequestedRange| usize::from(range.length) * range.detail.estimate_bytes(table.get_voters().len());
        let byte_count: usize = request.ranges.iter().map(get_bytes).sum();
        if !self.buckets.get_or_insert(now, peer).try_consume(
            now,
            REQUESTER_LIMIT,
            byte_count.min(Request::MAX_RESPONSE_BYTES) as f64,
        ) || byte_count > Request::MAX_RESPONSE_BYTES
        {
            return;
        }
        self.suppressed_until.retain(|_, until| *until > now);
        let mut relay_limit = if request.relay == own_voter { request.relay_limit } else { 0 };
        for range in &request.ranges {
            let first = range.first.id;
            let is_relayed = first.voter != own_voter && range.substitute != Some(own_voter);
            for sequence in first.sequence..first.sequence.saturating_add(range.length.into()) {
                if is_relayed
                    && (relay_limit == 0 || range.substitute.is_some() && request.relay_limit < MIN_BACKUP_LIMIT)
                {
                    break;
                }
                let hint = ParentHint { id: EventId { sequence, ..first }, ..range.first.clone() };
                for (hash, section) in self.list_sections(now, table, &hint, range.detail) {
                    self.suppressed_until.insert((hash, range.detail), Instant(u64::MAX));
                    self.queue.insert(self.count_answers(), (Some((hash, range.detail)), section));
                    relay_limit = relay_limit.saturating_sub(is_relayed.into());
                }
            }
        }
    }

    /// Encodes the events that match `hint`, unless they were just sent or the queue is full.
    fn list_sections(&self, now: Instant, table: &Table, hint: &ParentHint, detail: Detail) -> Vec<(Hash, Section)> {
        let is_due = |hash| self.suppressed_until.get(&(hash, detail)).is_none_or(|&until| until <= now);
        let records = table.find_records(hint).filter(|record| is_due(record.hash));
        let sections = records.filter_map(|record| {
            let section = match &record.compact {
                Some(bytes) if detail == Detail::Compact => Section::CompactEvent(bytes.to_vec()),
                _ => Section::ExplicitEvent(Box::new(ExplicitEvent::new(record.event.as_ref()?, detail))),
            };
            Some((record.hash, section))
        });
        sections.take(MAX_SIDES_PER_EVENT.min(MAX_QUEUED_SECTIONS.saturating_sub(self.count_answers()))).collect()
    }

    /// Takes queued sections of up to `max_bytes` in all, or one section if it is longer.
    pub fn take_sections(&mut self, max_bytes: usize, suppressed_until: Instant) -> Vec<Section> {
        let mut byte_count = 0;
        let fitting = self.queue.iter().take_while(|(_, section)| {
            byte_count += codec::get_encoded_size(section);
            byte_count <= max_bytes
        });
        let section_count = fitting.count().max(1).min(self.queue.len());
        let (keys, sections): (Vec<_>, _) = self.queue.drain(..section_count).unzip();
        self.suppressed_until.extend(keys.into_iter().flatten().map(|key| (key, suppressed_until)));
        sections
    }
}
