//! Notices that the other voters no longer order this voter's events.
//!
//! After a one-way partition its chain can descend from events that the others have pruned, or that they misread. The
//! node then has its entries carried, and starts a new chain under a new voter id.

use std::time::Duration;

use huddle_types::{EventId, Height, Instant};

use crate::context::{Context, Effect};
use crate::freshness::find_next_event;

/// An own event is overdue if it is not ordered after this long and [`ORDERING_TIMEOUT_PERIODS`].
const ORDERING_TIMEOUT: Duration = Duration::from_secs(8);
const ORDERING_TIMEOUT_PERIODS: u32 = 24;
/// The group evidently orders without an event that this many blocks have left out.
const MAX_SKIPPED_BLOCK_COUNT: Height = 24;

#[derive(Default)]
pub(crate) struct Watchdog {
    /// An unordered own event, with the time and the height at which the watch began.
    watched: Option<(EventId, Instant, Height)>,
    /// Whether that event is overdue although a quorum is present.
    is_overdue: bool,
    is_chain_broken: bool,
}

impl Watchdog {
    /// Returns whether an own event is overdue, and the group has ordered many blocks without it.
    pub fn is_chain_broken(&self) -> bool {
        self.is_chain_broken
    }

    /// Selects the event to watch, and returns whether its timeout has passed. The caller then calls [`Self::handle_timeout`].
    pub fn check_timeout(&mut self, context: &mut Context, period: Duration) -> bool {
        let node = context.node();
        let last_event = find_next_event(node).map(|next| EventId { sequence: next.sequence - 1, ..next });
        let is_unordered = |id: EventId| node.get_ordered_sequence(id.voter) < id.sequence;
        let watched = (self.watched)
            .filter(|&(id, ..)| last_event.is_some_and(|last| last.voter == id.voter) && is_unordered(id))
            .or(last_event.filter(|&id| is_unordered(id)).map(|id| (id, node.now, node.ledger.height())))
            .filter(|_| node.progress.get_stall_time().is_some());
        let deadline = watched.map(|(_, since, _)| since + ORDERING_TIMEOUT + ORDERING_TIMEOUT_PERIODS * period);
        let has_timed_out = context.check_receive_timer(deadline);
        let is_overdue = has_timed_out && self.is_overdue && self.watched == watched;
        *self = Self { watched, is_overdue, is_chain_broken: false };
        has_timed_out
    }

    /// Starts the timeout again, unless this node `hears_quorum` or did so at an earlier timeout.
    pub fn handle_timeout(&mut self, context: &mut Context, hears_quorum: bool) {
        let Some((id, _, height)) = self.watched else { return };
        if !self.is_overdue && !hears_quorum {
            self.watched = Some((id, context.now, context.ledger.height()));
            return;
        }
        self.is_chain_broken = context.ledger.height() >= height + MAX_SKIPPED_BLOCK_COUNT;
        if !std::mem::replace(&mut self.is_overdue, true) {
            context.push_effect(Effect::OutboxStale);
        }
    }
}
