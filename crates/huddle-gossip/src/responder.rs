//! Answers requests, within a byte budget per requester.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_types::{EventId, Hash, Instant, PeerId, VoterId, codec};
use rustc_hash::FxHashMap;

use crate::pool::Table;
use crate::wire::{Detail, ExplicitEvent, ParentHint, Request, Section};

const MAX_QUEUED_SECTIONS: usize = 256;
const MAX_SIDES_PER_EVENT: usize = 4;
/// Each requester gets at most [`BUDGET_BYTES`] per interval from this node.
const BUDGET_INTERVAL: Duration = Duration::from_secs(4);
/// The budget of one requester with all voters together.
const BUDGET_BYTES: usize = 192 * 1024;

#[derive(Default)]
pub(crate) struct Responder {
    queue: VecDeque<Section>,
    /// Until when a request for an event may have crossed its last retransmission.
    suppressed_until: FxHashMap<(Hash, Detail), Instant>,
    spent_bytes: FxHashMap<PeerId, usize>,
    budget_reset_at: Instant,
}

impl Responder {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn push_section(&mut self, section: Section) {
        if self.queue.len() < MAX_QUEUED_SECTIONS {
            self.queue.push_back(section);
        }
    }

    /// Queues the requested events that `own_voter` created, and others if it is the request's relay.
    pub fn handle_request(
        &mut self,
        now: Instant,
        peer: PeerId,
        request: &Request,
        own_voter: VoterId,
        table: &Table,
        round_trip: Duration,
    ) {
        if now >= self.budget_reset_at {
            self.budget_reset_at = now + BUDGET_INTERVAL;
            self.spent_bytes.clear();
            self.suppressed_until.retain(|_, until| *until > now);
        }
        let budget_bytes = BUDGET_BYTES / table.get_voters().len().max(1);
        let mut spent_bytes = self.spent_bytes.get(&peer).copied().unwrap_or(0);
        let mut relay_limit = if request.relay == own_voter { request.relay_limit } else { 0 };
        for range in &request.ranges {
            let first = range.first.id;
            let is_own = first.voter == own_voter;
            for sequence in first.sequence..first.sequence.saturating_add(range.length.into()) {
                if spent_bytes >= budget_bytes || !is_own && relay_limit == 0 {
                    break;
                }
                let hint = ParentHint { id: EventId { sequence, ..first }, ..range.first.clone() };
                let byte_count = self.push_event(now, now + round_trip, table, &hint, range.detail);
                spent_bytes += byte_count;
                relay_limit -= u8::from(byte_count > 0 && !is_own);
            }
        }
        self.spent_bytes.insert(peer, spent_bytes);
    }

    /// Queues the events that match `hint`, unless they were just sent. Returns the bytes queued.
    pub fn push_event(
        &mut self,
        now: Instant,
        until: Instant,
        table: &Table,
        hint: &ParentHint,
        detail: Detail,
    ) -> usize {
        let mut byte_count = 0;
        for record in table.find_records(hint).take(MAX_SIDES_PER_EVENT) {
            let Some(event) = &record.event else { continue };
            let suppressed_until = self.suppressed_until.entry((record.hash, detail)).or_default();
            if now < *suppressed_until {
                continue;
            }
            *suppressed_until = until;
            let section = match &record.compact {
                Some(bytes) if detail == Detail::Compact => Section::CompactEvent(bytes.to_vec()),
                _ => Section::ExplicitEvent(Box::new(ExplicitEvent::new(event, detail))),
            };
            byte_count += codec::get_encoded_size(&section);
            self.push_section(section);
        }
        byte_count
    }

    /// Takes queued sections of up to `max_bytes` in all, or one section if it is longer.
    pub fn take_sections(&mut self, max_bytes: usize) -> Vec<Section> {
        let mut byte_count = 0;
        let fitting = self.queue.iter().take_while(|section| {
            byte_count += codec::get_encoded_size(section);
            byte_count <= max_bytes
        });
        let section_count = fitting.count().max(1).min(self.queue.len());
        self.queue.drain(..section_count).collect()
    }
}
