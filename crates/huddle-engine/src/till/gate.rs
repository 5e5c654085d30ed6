//! Holds requests back on an overloaded channel, so that one ordering serves several of them.
//!
//! An ordering among four voters takes three times the airtime of a customer's own frames. So a channel that cannot
//! order each request by itself still keeps up with twice the load.

use std::time::Duration;

use huddle_types::{Instant, Item};

use crate::carry::{HeldItem, is_same_request};

/// The delay follows the load, which the engine reads again after this time.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Gate {
    /// Oldest first.
    items: Vec<HeldItem>,
}

impl Gate {
    pub fn hold_items(&mut self, items: impl IntoIterator<Item = HeldItem>) {
        self.items.extend(items);
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn remove_item(&mut self, item: &Item) {
        self.items.retain(|held| !is_same_request(&held.item, item));
    }

    /// Returns when to call [`Self::release_items`] again.
    pub fn get_poll_time(&self, now: Instant, delay: Duration) -> Option<Instant> {
        Some((self.items.first()?.received_at + delay).min(now + POLL_INTERVAL))
    }

    /// Returns every item once the oldest has waited for `delay`. The oldest one's carriers carry those that have waited.
    pub fn release_items(&mut self, now: Instant, delay: Duration) -> Vec<HeldItem> {
        let Some(oldest) = self.items.first().filter(|oldest| oldest.received_at + delay <= now) else {
            return Vec::new();
        };
        let carriers = (oldest.received_at < now).then(|| oldest.carriers.clone());
        let release =
            |held: HeldItem| HeldItem { carriers: carriers.clone().unwrap_or(held.carriers), due_since: now, ..held };
        self.items.drain(..).map(release).collect()
    }
}
