//! Notices that the other voters no longer order this voter's events.
//!
//! After a one-way partition its chain can descend from events that the others have pruned, or that they misread. The
//! node then has its entries carried, and starts a new chain under a new voter id.

use std::time::Duration;

use huddle_types::{EventId, Height, Instant};

use super::Engine;

/// An own event is overdue if it is not ordered after this long and [`ORDERING_TIMEOUT_PERIODS`].
const ORDERING_TIMEOUT: Duration = Duration::from_secs(8);
const ORDERING_TIMEOUT_PERIODS: u32 = 24;
/// The group evidently orders without an event that this many blocks have left out.
const MAX_SKIPPED_BLOCK_COUNT: Height = 24;

#[derive(Default)]
pub(super) struct Watchdog {
    /// An unordered own event, with the time and the height at which the watch began.
    watched: Option<(EventId, Instant, Height)>,
    /// Whether that event is overdue although a quorum is present.
    is_overdue: bool,
    /// Whether the group has also ordered many blocks without it.
    pub is_chain_broken: bool,
}

impl Engine {
    pub(super) fn watch_own_events(&mut self) {
        let last_event = self.get_signing_voter().map(|voter| self.get_last_event_id(voter));
        let is_unordered = |id: EventId| self.get_ordered_sequence(id.voter) < id.sequence;
        let is_waiting = self.progress.get_stall_time().is_some();
        let watched = (self.watchdog.watched)
            .filter(|&(id, ..)| last_event.is_some_and(|last| last.voter == id.voter) && is_unordered(id))
            .or(last_event.filter(|&id| is_unordered(id)).map(|id| (id, self.now, self.ledger.height())))
            .filter(|_| is_waiting);
        let was_overdue = self.watchdog.is_overdue && self.watchdog.watched == watched;
        self.watchdog = Watchdog { watched, ..Watchdog::default() };
        let Some((id, since, height)) = watched else { return };
        if !self.check_timer(since + ORDERING_TIMEOUT + ORDERING_TIMEOUT_PERIODS * self.gossip.get_period()) {
            return;
        }
        if was_overdue || self.count_needed_voters(self.now) == 0 {
            self.watchdog.is_overdue = true;
            self.watchdog.is_chain_broken = self.ledger.height() >= height + MAX_SKIPPED_BLOCK_COUNT;
            if !was_overdue {
                self.submissions.mark_stale();
            }
        } else {
            self.watchdog.watched = Some((id, self.now, self.ledger.height()));
        }
    }
}
