//! Signs this account's pending entries as runs, so that they count whichever of its chains is ordered.
//!
//! A restored store cannot know whether a phone out of range holds entries of the lost one, so both may sign the same nonce. The
//! order alone decides which chain executes. The store therefore signs the [lost entries](super::known_entries) again in its
//! outbox, and appends those of its outbox to each other chain.
//!
//! Invariant: no chain has an entry twice. Each run names the digest of its predecessors, so only one chain executes.

use std::collections::BTreeSet;

use huddle_consensus::Consensus;
use huddle_ledger::affects_debts;
use huddle_types::{Account, Entries, EntryTag, Nonce, Operation, SignedEntries};

use super::exchange::can_hold_entries;
use super::known_entries::find_identity;
use super::{MAX_BATCH_BYTES, MAX_ENTRY_COUNT, PendingPool, can_share, compute_key, extend_head, truncate_run};
use crate::context::{Context, Effect};
use crate::node_view::NodeView;
use crate::outbox::{ChainHead, Outbox};
use crate::unordered::iter_unordered_runs;

/// Returns whether a lost store's entries may still execute, because no entry or event of this run is ordered. A store cannot tell
/// that it is restored if the lost one has signed at most one event since the backup.
pub(super) fn may_have_competing_chain(node: NodeView) -> bool {
    can_hold_entries(node) && !node.status.is_fresh
}

impl PendingPool {
    /// Signs the entries in `outbox`, which must be durable, up to the last that affects debts.
    pub(super) fn add_own_entries(&mut self, node: NodeView, outbox: &Outbox, account: &Account) {
        let operations = outbox.iter_operations(account.next_nonce).take(MAX_ENTRY_COUNT as usize);
        let operations = Vec::from_iter(operations.take_while(|operation| can_share(operation)));
        let Some(last_index) = operations.iter().rposition(|operation| affects_debts(operation)) else { return };
        let end = account.next_nonce + last_index as Nonce + 1;
        let signed_head = self.iter_heads(account).rfind(|&head| outbox.leads_to_head(head));
        let mut first_nonce = signed_head.map_or(account.next_nonce, |head| head.nonce);
        while first_nonce < end
            && let Some(mut entries) = outbox.build_entries(Some(account), first_nonce, MAX_BATCH_BYTES)
        {
            truncate_run(&mut entries, end);
            first_nonce = entries.get_nonces().end;
            self.add_own_run(node, account, entries);
        }
        if !may_have_competing_chain(node) {
            return;
        }
        let tree = self.build_tree(account);
        // Each part of a chain that is still arriving would become a chain of its own.
        if self.own_neighbor_leaves.iter().all(|&leaf| tree.contains_head(leaf)) {
            for leaf in tree.list_leaves().into_iter().filter(|&leaf| !outbox.leads_to_head(leaf)) {
                self.extend_chain(node, outbox, account, leaf, end);
            }
        }
    }

    /// Appends the entries of `outbox` below the nonce `end` to the chain that ends at `head`, unless it has them.
    fn extend_chain(&mut self, node: NodeView, outbox: &Outbox, account: &Account, mut head: ChainHead, end: Nonce) {
        let path = Vec::from_iter(self.build_tree(account).iter_path(head));
        let identities = BTreeSet::from_iter(path.iter().filter_map(|&(_, tag, each)| find_identity(tag, each)));
        let debits = path.iter().map(|(.., operation)| operation.get_debit());
        let mut spent_total = debits.fold(account.spent_total, u64::saturating_add);
        for entry in (account.next_nonce..end).filter_map(|nonce| outbox.build_entries(Some(account), nonce, 0)) {
            let tag = entry.tags.first().copied().unwrap_or(EntryTag::NONE);
            if find_identity(tag, &entry.operations[0]).is_none_or(|identity| identities.contains(&identity)) {
                continue;
            }
            spent_total = entry.operations.iter().map(Operation::get_debit).fold(spent_total, u64::saturating_add);
            let entry = Entries { first_nonce: head.nonce, previous_digest: Some(head.digest), spent_total, ..entry };
            head = extend_head(head, &entry);
            self.add_own_run(node, account, entry);
        }
    }

    /// Signs and holds `run` if it is new. Returns the head at which it executes then.
    fn add_own_run(&mut self, node: NodeView, account: &Account, run: Entries) -> Option<ChainHead> {
        self.find_parent(account, &run, MAX_ENTRY_COUNT)?;
        let run = SignedEntries::sign(node.ledger.group(), run, node.secret_key);
        self.insert_run(node.ledger, run, MAX_ENTRY_COUNT, |_| true)
    }

    /// Treats this account's entries in the unordered events like runs that a neighbor has sent back, if a lost store may have
    /// signed them. A chain without debts matters only once `outbox` has entries to append to it.
    pub(super) fn add_lost_events(&mut self, context: &mut Context, consensus: &Consensus, outbox: &Outbox) {
        let node = context.node();
        let Some(account) = node.get_own_account().filter(|_| may_have_competing_chain(node)) else { return };
        self.prune_runs(node.ledger);
        let own_items = iter_unordered_runs(consensus, node.ledger).filter(|&(id, _)| id == account.id);
        let mut runs = Vec::from_iter(own_items.filter_map(|(_, item)| Some((item, item.get_entries()?))));
        runs.sort_by_key(|(_, run)| run.first_nonce);
        if !outbox.iter_operations(account.next_nonce).any(affects_debts) {
            while runs.pop_if(|(_, run)| !run.operations.iter().any(affects_debts)).is_some() {}
        }
        let mut has_added = false;
        for (item, run) in runs {
            if !outbox.leads_to_head(compute_key(account.id, run).1)
                && self.find_parent(account, run, MAX_ENTRY_COUNT).is_some()
                && node.ledger.can_carry(item)
                && let Some(head) = self.add_own_run(node, account, run.clone())
            {
                self.known_entries.add_run(node.ledger, account, head, run);
                has_added = true;
            }
        }
        if has_added {
            context.push_effect(Effect::OutboxStale);
            self.save_entries(context);
        }
    }
}
