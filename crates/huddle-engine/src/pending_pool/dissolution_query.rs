//! Asks the neighbors for the runs that they hold, before this node signs a `Dissolve`.
//!
//! A quorum can order a dissolution without the events of a holder: one that has no vote, or whose events have a parent that
//! only it has received. The answers need no event, and the `Dissolve` waits until the runs in them are ordered.

use std::time::Duration;

use huddle_link::Recipient;
use huddle_types::{Account, AccountId, Instant, Nonce, Voter};

use super::{MAX_REPLY_DELAY, PendingMessage, PendingPool, iter_members};
use crate::context::Context;
use crate::message::Message;
use crate::outbox::SubmissionIndex;
use crate::presence::STALL_TIMEOUT;

/// The row of a summary that asks for an answer even while the group is ordering. It names no account, so 0.5.0 ignores it.
pub(super) const QUERY_MARKER: (AccountId, Nonce) = (AccountId(u32::MAX), 0);
/// The query ends after this many summaries have brought no new run. With 20% loss, all miss one holder in 0.6% of cases.
const UNANSWERED_QUERY_COUNT: u32 = 5;

#[derive(Default)]
pub(crate) struct DissolutionQuery {
    /// The request for which the summaries are sent.
    index: Option<SubmissionIndex>,
    unanswered_count: u32,
    next_time: Instant,
}

impl DissolutionQuery {
    pub(super) fn record_answer(&mut self) {
        self.unanswered_count = 0;
    }
}

impl PendingPool {
    /// Sends the query that is due for the dissolution that is submission `index`. Returns when to call it again, or `None` if
    /// the neighbors have sent all their runs, or no member is absent. `get_last_heard` must ignore relayed events, which may be old.
    pub fn query_held_runs(
        &mut self,
        context: &mut Context,
        index: SubmissionIndex,
        round_trip: Duration,
        get_last_heard: impl Fn(&Voter) -> Option<Instant>,
    ) -> Option<Instant> {
        let is_present = |account: &Account| {
            let voter = context.ledger.roster().voters.iter().find(|voter| voter.account == account.id);
            account.key == context.key
                || voter.and_then(&get_last_heard).is_some_and(|time| context.now < time + STALL_TIMEOUT)
        };
        // Members that are present submit their own entries.
        if iter_members(context.ledger).all(is_present) {
            return None;
        }
        let query = &mut self.dissolution_query;
        if query.index < Some(index) {
            *query = DissolutionQuery { index: Some(index), ..DissolutionQuery::default() };
        }
        if context.now >= query.next_time {
            if query.unanswered_count == UNANSWERED_QUERY_COUNT {
                return None;
            }
            query.unanswered_count += 1;
            query.next_time = context.now + MAX_REPLY_DELAY + round_trip;
            self.prune_runs(context.ledger);
            let rows = self
                .list_summary_rows(context.now, iter_members(context.ledger).filter(|account| !is_present(account)));
            let summary = PendingMessage::Summary([rows, vec![QUERY_MARKER]].concat());
            context.send_message(Recipient::Neighbors, Message::Pending(summary));
        }
        context.set_deadline(Some(self.dissolution_query.next_time));
        Some(self.dissolution_query.next_time)
    }
}
