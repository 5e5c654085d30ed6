//! Keeps an expense that a client has seen in an unordered event, although a roster change may drop that event.
//!
//! A voter's own entries are signed only by its event, which no other voter can have ordered. So an event with an expense also
//! holds a signed run of it. A payment gets none, because that would triple the size of the usual event.

use huddle_consensus::Consensus;
use huddle_ledger::affects_debts;
use huddle_types::{Entries, Item, Operation, SignedEntries};

use super::exchange::can_hold_entries;
use super::{MAX_BATCH_BYTES, PendingPool, can_share, truncate_run};
use crate::context::Context;
use crate::node_view::NodeView;
use crate::outbox::Outbox;
use crate::unordered::iter_unordered_runs;

/// Returns the signed run that must accompany `own_entries` in an event. It starts at the account's final nonce.
pub(crate) fn sign_portable_run(node: NodeView, outbox: &Outbox, own_entries: &Entries) -> Option<Item> {
    let is_portable = |operation: &Operation| affects_debts(operation) && !matches!(operation, Operation::Transfer(_));
    let last_index = own_entries.operations.iter().rposition(is_portable)?;
    if !can_hold_entries(node) || node.is_sole_voter() {
        return None;
    }
    let mut run = outbox.build_entries(node.get_own_account(), node.get_final_nonce(), MAX_BATCH_BYTES)?;
    truncate_run(&mut run, own_entries.first_nonce + last_index as u64 + 1);
    (run.operations.iter().all(can_share) && run.operations.iter().any(is_portable))
        .then(|| Item::Carried(Box::new(SignedEntries::sign(node.ledger.group(), run, node.secret_key))))
}

impl PendingPool {
    /// Keeps the other members' signed runs in the unordered events, if they affect debts.
    pub fn keep_unordered_runs(&mut self, context: &mut Context, consensus: &Consensus) {
        let node = context.node();
        if !can_hold_entries(node) {
            return;
        }
        let mut runs = Vec::from_iter(iter_unordered_runs(consensus, node.ledger).filter_map(|(_, item)| match item {
            Item::Carried(run) if run.key != node.key && run.entries.operations.iter().any(affects_debts) => Some(run),
            _ => None,
        }));
        runs.sort_by_key(|run| run.entries.first_nonce);
        self.prune_runs(node.ledger);
        for run in runs {
            self.insert_run(node.ledger, (**run).clone(), |run| run.verify(node.ledger.group(), context.verifier));
        }
        self.save_entries(context);
    }
}
