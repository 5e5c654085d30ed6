//! Passes events from gossip to consensus, and has gossip deliver those that consensus lacks or has refused.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use huddle_consensus::Consensus;
use huddle_gossip::Gossip;
use huddle_ledger::Ledger;
use huddle_types::{Event, EventId, EventRef, Instant, Sequence, VoterId};

const MISSING_EVENT_INTERVAL: Duration = Duration::from_millis(250);
const MAX_EARLY_SEQUENCE: Sequence = 64;
const MAX_RETRIED_EVENT_COUNT: Sequence = 128;

#[derive(Default)]
pub(crate) struct EventIntake {
    /// Events of voters whose admission this node has not executed yet.
    early_events: BTreeMap<EventId, Arc<Event>>,
    /// The sorted events that consensus lacked at `missing_requested_at`.
    missing_events: Vec<EventRef>,
    missing_requested_at: Instant,
    /// Each voter's lowest and highest sequence that consensus has refused. No held event may cite them.
    refused_ranges: BTreeMap<VoterId, (Sequence, Sequence)>,
}

impl EventIntake {
    /// Returns the next event for consensus. One of a voter id that `ledger` has yet to assign waits for that.
    pub fn poll_event(&mut self, ledger: &Ledger, gossip: &mut Gossip) -> Option<Arc<Event>> {
        if let Some(first) = self.early_events.first_entry().filter(|first| first.key().voter < ledger.next_voter_id())
        {
            return Some(first.remove());
        }
        loop {
            let event = gossip.poll_event()?;
            if event.id().voter < ledger.next_voter_id() || event.id().sequence > MAX_EARLY_SEQUENCE {
                return Some(event);
            }
            self.early_events.insert(event.id(), event);
        }
    }

    pub fn is_request_due(&self, now: Instant) -> bool {
        now - self.missing_requested_at >= MISSING_EVENT_INTERVAL
    }

    pub fn was_requested(&self, event: &Event) -> bool {
        self.missing_events.binary_search(&event.to_ref()).is_ok()
    }

    pub fn request_missing_events(&mut self, now: Instant, consensus: &Consensus, gossip: &mut Gossip) {
        (self.missing_events, self.missing_requested_at) = (consensus.list_missing_events(), now);
        for &event in &self.missing_events {
            gossip.request_event(now, event);
        }
    }

    pub fn record_refused_event(&mut self, EventId { voter, sequence }: EventId) {
        let (first, last) = self.refused_ranges.entry(voter).or_insert((sequence, sequence));
        (*first, *last) = (sequence.min(*first), sequence.max(*last));
    }

    /// Has gossip deliver each voter's first refused events again, because a block has moved the limits.
    pub fn retry_refused_events(&mut self, ledger: &Ledger, gossip: &mut Gossip) {
        self.refused_ranges.retain(|&voter, (first, last)| {
            let Some(ordered) = ledger.ordering().frontier.get(&voter) else { return false };
            let start = ordered.saturating_add(1).max(*first);
            let end = start.saturating_add(MAX_RETRIED_EVENT_COUNT - 1).min(*last);
            (start..=end).for_each(|sequence| gossip.redeliver_event(EventId { voter, sequence }));
            *first = end.saturating_add(1);
            end < *last
        });
    }
}
