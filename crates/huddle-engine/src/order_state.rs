//! What follows from the ordered events, besides the ledger.

use std::collections::VecDeque;
use std::sync::Arc;

use huddle_consensus::Consensus;
use huddle_types::{AccountId, Event, Item, LogRecord, Operation, RecordBody};

const RECENT_EVENT_COUNT: usize = 512;

#[derive(Default)]
pub(crate) struct OrderState {
    pub own_account: Option<AccountId>,
    /// [`huddle_ledger::Ledger::needs_blocks`] after the last block, or whether an event since then [`needs_block_end`].
    pub needs_blocks: bool,
    pub recently_ordered: VecDeque<Arc<Event>>,
}

impl OrderState {
    /// Returns whether the group has nothing to order.
    pub fn is_idle(&self, consensus: &Consensus) -> bool {
        !self.needs_blocks && !consensus.has_unordered_payload()
    }

    /// Records the ordered `event`, whose execution gave `records`.
    pub fn record_event(&mut self, event: Arc<Event>, records: &[LogRecord]) {
        self.needs_blocks |= needs_block_end(&event, records);
        if self.recently_ordered.len() == RECENT_EVENT_COUNT {
            self.recently_ordered.pop_front();
        }
        self.recently_ordered.push_back(event);
    }
}

/// Returns whether `event`, whose execution gave `records`, has an effect on the roster or the checkpoints. The ledger
/// changes those only between blocks, whereas a payment is complete once it has its position.
fn needs_block_end(event: &Event, records: &[LogRecord]) -> bool {
    use Item::{CheckpointSignature, Expel, ReportSilence, RequestCheckpoint, YieldVote};
    use Operation::{AppointHost, Barrier, Dissolve, Join, Leave, Resume, Suspend, VoteToDissolve};
    let mut operations = records.iter().filter_map(LogRecord::as_entry).map(|entry| &entry.operation);
    operations.any(|operation| {
        matches!(
            operation,
            Join(_) | Resume { .. } | Suspend | Leave | AppointHost(_) | Dissolve | VoteToDissolve | Barrier { .. }
        )
    }) || records.last().is_some_and(|record| record.body == RecordBody::Dissolved)
        || event.body().payload.items.iter().any(|item| {
            matches!(item, CheckpointSignature { .. } | RequestCheckpoint | Expel(_) | ReportSilence(_) | YieldVote)
        })
}
