//! Uncoded relaying on a broadcast medium, for a member that hears few of the voters and has fallen behind.
//!
//! Coded repair yields nothing until it has made up for all that is missing, and requests trail the group by several round
//! trips. So such a member subscribes to one voter in range, which passes on each event as it verifies.

use std::time::Duration;

use huddle_types::{Hash, Instant, VoterId};

use crate::wire::Section;

const SUBSCRIPTION_DURATION: Duration = Duration::from_secs(3);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(700);
/// A subscriber keeps its relay for this long after its backlog, until the repair rate has followed its loss.
const LINGER_DURATION: Duration = Duration::from_secs(4);
/// Events are collected for this long, so that they share a frame.
const BATCH_DELAY: Duration = Duration::from_millis(100);
/// How long the choice of relays stays the same. A dishonest relay is replaced after that.
const ROTATION_INTERVAL_S: u64 = 8;

#[derive(Default)]
pub(crate) struct Subscriber {
    needed_until: Instant,
    renewal_at: Instant,
    /// Since when this node has been subscribing without a pause.
    started_at: Instant,
}

impl Subscriber {
    pub fn record_backlog(&mut self, now: Instant) {
        if !self.is_subscribed(now) {
            self.started_at = now;
        }
        self.needed_until = now + LINGER_DURATION;
    }

    pub fn is_subscribed(&self, now: Instant) -> bool {
        now < self.needed_until
    }

    /// Returns the subscription to send now. Members with like `candidates` choose the same one, and share its frames.
    pub fn take_renewal(&mut self, now: Instant, candidates: impl FnOnce() -> Vec<VoterId>) -> Option<Section> {
        if !self.is_subscribed(now) || now < self.renewal_at {
            return None;
        }
        self.renewal_at = now + RENEWAL_INTERVAL;
        let mut candidates = candidates();
        candidates.sort_by_cached_key(|voter| Hash::compute("huddle/relay", voter));
        let attempt_index = ((now - self.started_at).as_secs() / ROTATION_INTERVAL_S) as usize;
        candidates.get(attempt_index.checked_rem(candidates.len())?).copied().map(Section::Subscription)
    }
}

#[derive(Default)]
pub(crate) struct Relay {
    subscribed_until: Instant,
    batch: Vec<Section>,
    batch_due: Instant,
}

impl Relay {
    pub fn handle_subscription(&mut self, now: Instant) {
        self.subscribed_until = now + SUBSCRIPTION_DURATION;
    }

    pub fn push_event(&mut self, now: Instant, compact: &[u8]) {
        if now < self.subscribed_until {
            if self.batch.is_empty() {
                self.batch_due = now + BATCH_DELAY;
            }
            self.batch.push(Section::RelayedEvent(compact.to_vec()));
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        (!self.batch.is_empty()).then_some(self.batch_due)
    }

    pub fn take_batch(&mut self, now: Instant) -> Vec<Section> {
        if now >= self.batch_due { std::mem::take(&mut self.batch) } else { Vec::new() }
    }
}
