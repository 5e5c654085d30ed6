//! Asks the neighbors for a lost store's pending entries, before the store that replaces it takes their first nonce.
//!
//! Once an entry of this store is ordered, every holder drops those runs, and can only list their entries.

use std::time::Duration;

use huddle_link::Recipient;
use huddle_types::Instant;

use super::exchange::can_hold_entries;
use super::{MAX_REPLY_DELAY, PendingMessage, PendingPool, iter_members};
use crate::context::Context;
use crate::message::Message;

/// The query ends after this many summaries have brought no new run. A holder cannot be told from a member that holds nothing,
/// so there is no last answer.
const UNANSWERED_QUERY_COUNT: u32 = 3;
/// The most runs beyond this store's chain that prolong the query. A replayed run of a displaced chain never continues it.
const MAX_EARLY_ANSWER_COUNT: u32 = 64;

#[derive(Default)]
pub(crate) struct RestoreQuery {
    unanswered_count: u32,
    early_answer_count: u32,
    next_time: Instant,
    is_finished: bool,
}

impl RestoreQuery {
    pub(super) fn record_answer(&mut self) {
        self.unanswered_count = 0;
    }

    /// Records an own run that can continue the chain only once this store has caught up.
    pub(super) fn record_early_answer(&mut self) {
        if self.early_answer_count < MAX_EARLY_ANSWER_COUNT {
            self.early_answer_count += 1;
            self.record_answer();
        }
    }
}

impl PendingPool {
    /// Sends the query that is due. Returns when to call it again, or `None` if this store may sign entries.
    pub fn query_lost_entries(&mut self, context: &mut Context, round_trip: Duration) -> Option<Instant> {
        let node = context.node();
        let is_needed = node.status.is_restored
            && !node.status.is_verified
            && !self.restore_query.is_finished
            && can_hold_entries(node)
            && iter_members(node.ledger).nth(1).is_some();
        let account = node.get_own_account().filter(|account| is_needed && account.is_open())?;
        if node.now >= self.restore_query.next_time {
            if self.restore_query.unanswered_count == UNANSWERED_QUERY_COUNT {
                self.restore_query.is_finished = true;
                return None;
            }
            self.restore_query.unanswered_count += 1;
            self.restore_query.next_time = node.now + MAX_REPLY_DELAY + round_trip;
            self.prune_runs(node.ledger);
            let summary = PendingMessage::Summary(vec![(account.id, self.get_end_nonce(account))]);
            context.send_message(Recipient::Neighbors, Message::Pending(summary));
        }
        Some(self.restore_query.next_time)
    }
}
