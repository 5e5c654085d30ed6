//! Both ends of carrying: a voter's queue of other accounts' items, and a non-voter's retry schedule.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_link::{PeerTable, RateLimit, TokenBucket};
use huddle_types::{Event, EventId, Instant, Item, Nonce, Payload, PeerId, codec};

const MAX_QUEUED_ITEMS: usize = 256;
const MAX_QUEUED_ITEMS_PER_PEER: usize = 8;
/// In bytes of requests from one peer.
const CARRY_LIMIT: RateLimit = RateLimit { tokens_per_s: 2000.0, burst_tokens: 6000.0 };
/// No further item is added to a payload of this size, so that an event mostly takes one datagram.
const FULL_PAYLOAD_BYTES: usize = 700;
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// How long entries that an event carries may take to be ordered before they are sent again.
const ORDERING_TIMEOUT: Duration = Duration::from_secs(3);

/// The items that wait for this voter's next event.
#[derive(Default)]
pub(crate) struct ItemQueue {
    /// Each with the peer that sent it, or `None` for this node's own.
    items: VecDeque<(Option<PeerId>, Item)>,
    buckets: PeerTable<TokenBucket>,
    /// The runs of entries that the latest events carry, each with its event.
    carried_runs: VecDeque<(Item, EventId)>,
}

/// Returns whether both items are runs of one key, and `earlier` uses every nonce of `item`.
fn uses_nonces_of(earlier: &Item, item: &Item) -> bool {
    let (Item::Carried(earlier), Item::Carried(run)) = (earlier, item) else { return false };
    earlier.key == run.key
        && earlier.entries.first_nonce == run.entries.first_nonce
        && earlier.entries.operations.len() >= run.entries.operations.len()
}

impl ItemQueue {
    /// Charges `peer` for a request of `byte_count` bytes, and returns whether it is within its limits.
    pub fn admit_request(&mut self, now: Instant, peer: PeerId, byte_count: usize) -> bool {
        self.items.len() < MAX_QUEUED_ITEMS
            && self.items.iter().filter(|(source, _)| *source == Some(peer)).count() < MAX_QUEUED_ITEMS_PER_PEER
            && self.buckets.get_or_insert(now, peer).try_consume(now, CARRY_LIMIT, byte_count as f64)
    }

    /// Queues `item`, in place of an equal item or of other entries of the same key.
    pub fn push_item(&mut self, source: Option<PeerId>, item: Item) {
        let superseded = self.items.iter_mut().find(|(_, queued)| match (queued, &item) {
            (Item::Carried(queued), Item::Carried(signed)) => queued.key == signed.key,
            (queued, item) => queued == item,
        });
        match superseded {
            Some((_, queued)) => *queued = item,
            None => self.items.push_back((source, item)),
        }
    }

    pub fn remove_item(&mut self, item: &Item) {
        self.items.retain(|(_, queued)| queued != item);
    }

    /// Records the runs of entries that `event` carries.
    pub fn record_event(&mut self, event: &Event) {
        let runs = event.body().payload.items.iter().filter(|item| matches!(item, Item::Carried(_)));
        self.carried_runs.extend(runs.map(|run| (run.clone(), event.id())));
        self.carried_runs.drain(..self.carried_runs.len().saturating_sub(MAX_QUEUED_ITEMS));
    }

    /// Moves the oldest items into `payload`. Drops those for which `has_effect` is false, and runs whose nonces are in
    /// an event that `is_live`: a sender that lags repeats its request, and a dishonest one varies it for each voter.
    pub fn fill_payload(
        &mut self,
        payload: &mut Payload,
        has_effect: impl Fn(&Item) -> bool,
        is_live: impl Fn(EventId) -> bool,
    ) {
        self.carried_runs.retain(|&(_, id)| is_live(id));
        while let Some((source, item)) = self.items.pop_front() {
            if self.carried_runs.iter().any(|(run, _)| uses_nonces_of(run, &item) && has_effect(run))
                || !has_effect(&item)
            {
                continue;
            }
            if let Err(item) = payload.try_push(item) {
                // An item that exceeds the limits on its own would block the queue.
                if !payload.is_empty() {
                    self.items.push_front((source, item));
                }
                return;
            }
            if codec::get_encoded_size(payload) >= FULL_PAYLOAD_BYTES {
                return;
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }
}

/// Decides when a node next asks a voter to carry its entries.
#[derive(Default)]
pub(crate) struct CarrySchedule {
    sent_at: Instant,
    /// The end of the nonces that were last sent, and of those seen in an event.
    sent_end: Nonce,
    carried_end: Nonce,
    attempt_count: u32,
    /// Once a request is due, the random time at which it is sent.
    pub access_time: Option<Instant>,
}

impl CarrySchedule {
    /// Returns when to send a run of entries that ends below the nonce `end`. `echo_timeout` is how long a voter takes
    /// to answer with an event.
    pub fn get_send_time(&self, end: Nonce, echo_timeout: Duration) -> Instant {
        let delay = if end > self.sent_end && self.attempt_count <= 1 {
            echo_timeout / 4
        } else if end > self.carried_end || self.attempt_count > 0 {
            (echo_timeout * self.attempt_count.div_ceil(3)).min(MAX_RETRY_INTERVAL.max(echo_timeout))
        } else {
            ORDERING_TIMEOUT.max(6 * echo_timeout)
        };
        self.sent_at + delay
    }

    pub fn record_sent(&mut self, now: Instant, end: Nonce) {
        (self.sent_at, self.sent_end, self.access_time) = (now, end, None);
        self.attempt_count = self.attempt_count.saturating_add(1);
    }

    /// Records that an event carries this account's entries below the nonce `end`.
    pub fn record_carried(&mut self, end: Nonce) {
        self.carried_end = self.carried_end.max(end);
        self.attempt_count = u32::from(end < self.sent_end).min(self.attempt_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_peer_cannot_use_the_limit_of_another() {
        let mut queue = ItemQueue::default();
        let admitted_count = (0..100).filter(|_| queue.admit_request(Instant(0), PeerId(1), 1000)).count();
        assert_eq!(admitted_count, 6);
        assert!(queue.admit_request(Instant(0), PeerId(2), 1000));
    }
}
