//! Recognizes a request that the account executed before its store was lost or rolled back.
//!
//! A request gets a nonce only once this node has seen all of the account's entries in its ledger, and none has the
//! request's tag. The new entry executes only directly after those, so no tag executes twice, however old the ledger is.
//! The exception is an id that starts with the log's Merkle root over the unseen entries: that root depends on their
//! tags, and so on their ids, which therefore cannot contain it.

use super::Planner;
use crate::{Request, SubmissionId};

impl Planner<'_> {
    /// Returns whether the device's counters show that another store has signed entries, which may have executed or
    /// still may. None can once an entry of this store is ordered, because each names the digest of those before it.
    pub fn may_lack_signed_entries(&self) -> bool {
        !self.node.status.is_fresh
            && (self.node.status.is_restored && !self.node.status.is_verified || self.has_unknown_draw())
    }

    /// Returns whether the ledger or a counter shows entries of another store that this one has yet to see.
    pub fn awaits_own_history(&self) -> bool {
        self.node.has_unknown_entries() || self.may_lack_signed_entries()
    }

    /// Returns whether the order has shown this store every entry that an earlier store of its key executed.
    pub fn has_complete_history(&self) -> bool {
        (self.node.status.is_fresh || self.node.status.is_verified) && !self.awaits_own_history()
    }

    /// Returns whether the result of `request` under `id` may depend on an [unknown entry](crate::node_view::NodeView::has_unknown_entries).
    pub fn depends_on_unknown_entries(&self, id: &SubmissionId, request: &Request) -> bool {
        // Under any id, the history shows which price codes are paid, and what remains of a ticket. The ledger shows what remains
        // of a refunded payment, but an earlier one may be lost with the history, unless the sales index has it.
        let may_be_lost = |position| {
            position < self.node.local.unknown_entries_end && self.node.ledger.sales().find_sale(position).is_none()
        };
        self.node.has_unknown_entries()
            && (self.node.compute_new_id_prefix().is_none_or(|prefix| !id.as_str().starts_with(&prefix))
                || matches!(request, Request::Purchase { .. })
                || matches!(request, Request::Refund { position, .. } if may_be_lost(*position))
                || self.needs_draw(self.estimate_debit(request)))
    }

    /// Returns whether the account may have entries that this node has yet to fetch.
    pub fn may_lack_results(&self) -> bool {
        let may_be_stale = if self.node.is_account_closed() {
            // A later state of a restored store may have reopened the account.
            !self.node.ledger.is_dissolved()
                && self.node.status.is_restored
                && !self.node.status.is_verified
                && !self.node.status.is_current
        } else {
            !self.node.status.is_current && !self.node.ledger.is_closed()
        };
        may_be_stale || self.node.has_unknown_entries()
    }

    /// Returns whether this node's ledger is recent enough to refuse `request` under `id`, as far as it knows.
    pub fn can_judge_request(&self, id: &SubmissionId, request: &Request) -> bool {
        // A joiner counts as current before it has executed the joins that just preceded its own.
        self.node.status.is_current
            && self.node.get_own_account().is_some()
            && !self.depends_on_unknown_entries(id, request)
            && self.node.progress.is_in_contact(self.node.now)
    }
}
