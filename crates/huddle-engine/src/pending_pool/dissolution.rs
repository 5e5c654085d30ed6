//! Has the voters of a large roster submit their held runs before a dissolution, instead of waiting for their turns.
//!
//! Invariant: a `Dissolve` is signed only after its sender's *notice* is ordered. The voters that have ordered the notice have
//! received it, so their runs are in earlier events than the `Dissolve`.

use huddle_ledger::Ledger;
use huddle_types::{Event, EventId, Item, Operation};

use super::exchange::has_small_roster;
use crate::carry::is_event_live;
use crate::membership::queue_operation;
use crate::node_view::NodeView;
use crate::outbox::{Outbox, SubmissionIndex};

const NOTICE: Operation = Operation::Barrier { salt: *b"dissolve" };

#[derive(Default)]
pub(crate) struct DissolutionNotice {
    /// The last own request for which a notice was queued.
    announced_index: Option<SubmissionIndex>,
    /// The last event with another member's notice.
    received_event: Option<EventId>,
}

impl DissolutionNotice {
    /// Returns whether the dissolution that is submission `index` needs no notice, or that is ordered. Otherwise it queues one.
    pub fn check_notice(&mut self, node: NodeView, outbox: &mut Outbox, index: SubmissionIndex) -> bool {
        if outbox.iter_operations(node.get_final_nonce()).any(|operation| *operation == NOTICE) {
            self.announced_index = Some(index);
            return false;
        }
        if has_small_roster(node) || self.announced_index.replace(index) == Some(index) {
            return true;
        }
        queue_operation(node, outbox, NOTICE);
        false
    }

    pub fn record_event(&mut self, event: &Event) {
        let mut runs = event.body().payload.items.iter().filter_map(Item::get_entries);
        if runs.any(|run| run.operations.contains(&NOTICE)) {
            self.received_event = Some(event.id());
        }
    }

    /// Forgets a notice whose event is ordered or dropped. Call it only while the pool is empty.
    pub(super) fn expire_notice(&mut self, ledger: &Ledger) {
        self.received_event.take_if(|id| !is_event_live(ledger, *id));
    }

    pub(super) fn is_received(&self) -> bool {
        self.received_event.is_some()
    }
}
